# A quota ignored a shared log

**Found by.** An independent review of the design.

**How it showed.** 20 MB were written beneath a quota of 1 MB.

**Cause.** The quota's layer was above that of the shared sets, where a log's handle is no writer.

**Fix.** The two layers have changed places, so the quota sees each change's own write handle and its real offset.

**Test.** `quota_ignores_shared_log`.
