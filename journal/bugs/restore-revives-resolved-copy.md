# A restore brought back a discarded conflict copy

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** A user deleted a copy, and later saved its original slowly, or moved it away and back. The directory's restore returned the copy.

**Cause.** [Any later departure](restore-skips-copy-of-renamed-original.md) of the original counted.

**Fix.** Renames are followed only to the name that the original had when the copy was removed.

**Test.** `restore_revives_resolved_copy`.
