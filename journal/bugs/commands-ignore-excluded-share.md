# Commands ignored an exclusion in the directory of the share itself

**Found by.** An independent test of access guards.

**How it showed.** `browse`, `activity` and `locks` showed its names to ordinary users, and its owner could change its mode.

**Cause.** Only a lookup beneath the directory was refused, and these need none.

**Fix.** The commands' check of a directory includes the exclusion, and so does a change of attributes. See [the decision](../excluded-offices.md).

**Test.** `commands_ignore_excluded_share`.
