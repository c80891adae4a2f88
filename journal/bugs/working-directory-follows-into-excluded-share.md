# A working directory followed a move into an excluded share

**Found by.** An independent test of access guards.

**How it showed.** A program went on reading and saving files in its working directory after another office had moved that into the share.

**Cause.** The check walked the former parents of the directory's node, and only for lookups and listings.

**Fix.** Every call by name or node checks, and asks the hub for the path of a moved directory. That costs such a program one round trip a second. See [the decision](../excluded-offices.md).

**Test.** `working_directory_follows_into_excluded_share`, `excluded_office_reads_moved_directory`, `TestExclusionFollowsMovedDirectory`.
