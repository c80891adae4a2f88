# An rmdir and a creation in that directory both succeeded

**Found by.** A model-run test of the documented limits.

**How it showed.** With no fault, the removed directory came back with the new file in it.

**Cause.** The hub grants a name in a directory that it has just removed, and the removal reaches the creator through the feed of another shard. An office that
had logged a removal also handed over names in that directory.

**Fix.** A grant says whether its directory has been removed. The filer then refuses the name, unless it has changes that restore the directory. An office with
a logged removal hands over nothing in that directory until the hub has the removal, also after a failover. A creation during an outage can still
bring the directory back, since that keeps the new file.

A first attempt looked the directory's name up after the grant. That cannot tell a removal from a move once the feed has unlinked the directory, so the script still failed.

**Test.** `rmdir_is_undone`, `TestRemovalAndCreationInADirectoryNeverBothSucceed`, `TestCreationInARemovedWorkingDirectoryFails`, `TestLoggedRemovalKeepsItsNamesAfterAFailover`.
