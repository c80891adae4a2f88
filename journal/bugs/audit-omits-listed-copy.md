# The audit log omitted listed copies

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** A listed copy had no `conflict` event.

**Cause.** Listed copies are stored apart from the other conflicts, whose writer adds the event.

**Fix.** Both add it.

**Test.** `audit_omits_listed_copy`.
