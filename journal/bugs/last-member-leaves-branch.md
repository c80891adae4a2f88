# The last member of a save leaves the branch, and corrupts both sets

**Found by.** An independent check of recorded histories.

**How it showed.** An engineer had a shapefile open through a long outage in which another office edited it. Her program then closed and rewrote one member after another. `roads.dbf` replaced the other office's in the original, and the rest went to her copy. Every call succeeded.

**Cause.** A write-open stayed on the branch only while another member was in use, or if its own member had never been closed. The member that was open last met neither condition.

**Fix.** The filer tracks each user's save of a set, which lasts until that user has saved no member for 10 s. A call that does not load its member stays on the branch throughout. One that loads it does so if it comes from the same client and the save has not reached that member, so a program that has saved all members and reopens them gets the latest commit. A new subdirectory of a document directory follows the same rule.

**Test.** `last_member_leaves_branch`, as a script and as a scenario.

**Cost.** A user who closes such a set and overwrites it within 10 s of her last save can update her copy instead of the original.
