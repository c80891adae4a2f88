# After an outage, a geodatabase with subdirectories committed in parts

**Found by.** A developer whose unrelated change shifted the schedule of `TestRejectedTreeHasACopyForEachOfTwoUnrelatedSaves`. It failed under 12 of 40 other seeds.

**How it showed.** One save of six files went to the hub as five concurrent commits. The visible copy of a colleague's overwritten save lacked a subdirectory.

**Cause.** The dispatcher learned which directories belong to a document when it examined their groups, and it examines none during an outage. So the first was sealed alone.
The hub then copied the tree for one commit before it had linked the directory of another.

**Fix.** The dispatcher indexes a group as soon as it changes. A rejected commit of a tree also completes the pending links of each of its shards, which alone passed 100 seeds.

**Test.** `TestTreeThatWasSavedInAnOutageCommitsInOneGroup`, and the test above.
