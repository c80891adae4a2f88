# Fixed counts that change an outcome

A count may bound memory or the work of one step, but beyond it the system should only be slower. Two that broke this rule are fixed: the
[groups that wait for a holder](bugs/many-new-files-become-conflict-copies.md) and the [leases of a burst](bugs/removal-of-large-directory-takes-hours.md).

The table lists the others that a search of the constants in `core`, `edge` and `hub` found, without those of prefetch, the file store and validation. The effects are by reading. None was tested at ten times its value.

| Constant | Value | Beyond it |
|---|---|---|
| `maxSearchedVersions`, in `committer` and `outbox` | 32 versions | A displaced version, or the one that a client knew, is not found in the history |
| `maxVacatedNames` | 64 renames | The two steps of a save by rename are no longer paired |
| `maxRecordedMembers`, `maxOrphanedMembers` | 32 and 256 members | A record or an orphaned set omits the versions of further members |
| `maxSetSaves` | 4,096 users and documents | The oldest save of a set in progress is forgotten |
| `maxDiscardedSaves` | 100,000 | The oldest discarded save no longer makes its writer's calls fail |
| `maxCacheRecords` | 65,536 | The oldest record of an SMB client's cache is forgotten |
| `maxRemovedDirectories` | 16,384 | The oldest removal of a directory is forgotten |
| `maxNotifications` | 4,096 | Change notifications are dropped |
| `MaxFileGenerations` | 262,144 | No inode number is taken over until the next primary term |
| `provenance.MaxClients`, `MaxFormerNames` | 32 and 8 | A client is judged by its user's knowledge; the oldest former name is forgotten |
| `maxCopiedDirectories`, `MaxCopiedMembers` | 1,024 and 12,288 | The conflict copy of a document is marked as incomplete |
| `maxCheckedDirectories` | 4,096 | An expired save of a document counts as contested |
| `maxLimitingVersions`, `maxHistoryVersions` | 4,096 and 200,000 versions | The search for a base, and for the permissions that limit a copy, ends early |
| `MaxExclusions` | 10,000 names | No directory lease is granted |

The first three are the likeliest to be reached in ordinary use.
