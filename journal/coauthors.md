# A version records its coauthors

**Problem.** The handles of one office share a working copy, so one user's `close` saves everybody's writes. The version named only the last writer.
A revert of that user [undid a colleague's writes](bugs/revert-undoes-colleagues-writes.md), and a revert of any other found nothing.

**Decision.** A mutation, its version and its row of the activity log have `coauthors`: the other users whose writes are new in it.

- The working copy derives them from the handles that it already tracks, and from the flush record that the new one replaces. They are in the stored flush record and checkpoint, so they survive a failover.
- Records with different coauthors do not supersede each other, and the hub does not merge their rows. That is the existing rule for different users.
- A revert finds such a row for each of its users, and treats it as a colleague's change. So it undoes the user's later saves, stops there, and lists the file.

| Option, compared by reasoning | Why not |
|---|---|
| Keep the writers in the inode, beside `author` | The inode outlasts renames and changes of attributes. The hub would have to guess whether the list is new, and a stale one would keep a renamed file from being reverted. |
| Merge the lists when a record supersedes another | One shared save would taint the user's whole backlog, and the revert would lose the version at which it can stop. |
| Save the working copy whenever the writer changes | It publishes half of the first user's save, and costs a round trip to the standby for each alternation. |
| Undo only the user's byte ranges | The result is a file that never existed. |

**Costs.** A version with one writer has no further byte. Each coauthor adds its office, UID and name, about 20 bytes, to the mutation, the feed and the row.
The list has at most 32 users. A further user's writes are still kept, but that user's revert does not list the file.

The kernel writes a mapped page back through any handle that maps the file. So such a save counts every local read-write handle, which can only keep a file that could have been reverted.
