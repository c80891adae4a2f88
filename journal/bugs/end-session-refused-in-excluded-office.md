# `end-session` was refused in an excluded office

**Found by.** An independent test of access guards.

**How it showed.** A file that was open when its share excluded the office stayed locked.

**Cause.** The command needed a lookup that the exclusion refuses.

**Fix.** It then matches the open files by path.

**Test.** `end_session_refused_in_excluded_office`.
