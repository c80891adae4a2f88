# A later import gave a directory to a clashing name

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** The source got `Data` beside the imported `data`. The next pass replaced the files of `data` with those of `Data`.

**Cause.** Of two clashing names, the first in byte order kept its spelling.

**Fix.** The one that the share already has comes first.

**Test.** `import_gives_directory_to_clashing_name`.
