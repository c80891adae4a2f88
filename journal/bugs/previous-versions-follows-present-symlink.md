# Previous Versions follows the present target of a symlink (open)

**Found by.** An independent, model-run test of clients.

**How it showed.** After `ln -sfn rev2 current`, an earlier `current/plan.dwg` had the contents of `rev2`.

**Cause.** By inference, Samba resolves the directories of a path in the present tree before it maps the path to `.snapshots`.

**Fix.** None has been tried.

**Test.** `previous_versions_follows_present_symlink` is an expected failure.
