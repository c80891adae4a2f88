# A save by rename dropped a colleague's named stream with no copy

**Found by.** An independent, model-run test of the clients.

**How it showed.** Alice saved a file, Bob added a stream in another office, and Alice renamed a new version over the file.

**Cause.** Her proof named the content ID, which a change of a stream keeps.

**Fix.** A rename, a deletion, an overwrite and a restore list the version if it has a stream of another client that the replacement lacks, even if the file is empty.
A client's own streams stay its own through a rename. Cost: one listed copy when a save drops a stream such as `Zone.Identifier`.

**Test.** `outdated_save_drops_colleagues_stream`, `TestReplacementOfAFileKeepsOnlyAnotherClientsNamedStream`.
