# Saves in a new subdirectory of a rejected geodatabase had no path

**Found by.** An independent test of recorded histories, under a load of renames and directory moves.

**How it showed.** A user made a subdirectory in a `*.gdb` during an outage beyond the term, and another office changed the geodatabase. The backups and listed copies in that subdirectory,
and later saves through a working directory, were in no listing and no readable copy. `fsck` failed with "no path leads to it from the root".

**Cause.** The filer dropped the `mkdir`, and the hub made only the copy's directory, which has another ID. Whatever was no member of the branch still committed under the original ID, which had neither a link nor a removal record.

**Fix.** Before the filer drops the `mkdir`, one transaction raises the name's generation and records the ID as a removed directory. So no later `mkdir` gets that ID, its listed copies have a path,
a new call in it fails with `ENOENT`, and a file that arrives anyway links it in the copy of its parent, under a conflict name. Nothing is recorded if another office has made the same directory.

A check of every commit for a path was rejected. It costs a request to all shards for each new directory, and a child can legitimately commit before its parent. The daily scan for lost directories remains the general guard.

**Cost.** One round trip for each such subdirectory. An owner file that is written there while the branch lasts adds a second directory to the copy.

**Test.** `directories/rejected_subdirectory_loses_saves`, and the scenario `rejected_subdirectory_keeps_a_path`.
