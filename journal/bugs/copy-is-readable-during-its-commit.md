# A conflict copy was readable while an edit of it committed

**Found by.** An independent, model-run test of [the check at each open](copies-stay-readable-after-move.md). No release had that check.

**How it showed.** For about one round trip, an excluded user in another office could open the copy.

**Cause.** The filer asked about the version in its catalog, and the hub gave the original's directories only for the head.

**Fix.** The hub gives them for every version of an unresolved copy.

**Test.** `copy_is_readable_during_its_commit`.
