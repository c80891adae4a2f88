# A damaged audit segment blocked the later ones

**Found by.** Reading, in an independent, model-run test of the operator's tools.

**How it showed.** A rebuilt node never completed `audit.restored.jsonl`.

**Cause.** The download stopped at the first error, and began again.

**Fix.** It skips damaged segments, and the node logs their keys.

**Test.** `TestDownloadContinuesAfterDamagedSegments`.
