# Previous Versions without snapshots

Windows asks for a list of times, then opens the file at each. Samba's `shadow_copy2` takes the list from a directory of snapshots. leasefs has a history for
each name and no snapshots, but the hub can say what a directory held at any time, so any `@GMT-` name can be served. The question was which to list.

| Option | Why not |
|---|---|
| Fixed times at the root, such as hourly | Misses saves, and Windows probes every time over the WAN, for nothing. |
| Every commit, at the root | 150,000 write-opens a day; Windows shows about 500. |
| Every version of every name of the directory | One request for each name. |
| **Per directory: each name's last change, all versions of the 16 names changed last, and of the file that the user looked up last** | Chosen: two round trips. |

Samba does not say which file the list is for, but it has just looked that file up. The guess only adds times, so a wrong one costs nothing. A name's
history is fetched once and kept for 10 s, so probing 500 times costs one request. Two commits within one second are one snapshot; `leasefs history`
has both.

## Permissions

| Rule | Leak |
|---|---|
| The version's own, as on Windows | A file is saved, then restricted. Its first version stays open to all, with the same bytes. |
| The name's present ones | Anybody who can create the name of a deleted file reads its history. |
| **Both** | None. |

Samba checks one descriptor, so the mount intersects the two: all denials, and for each SID the rights that both give. It cannot see group membership. If an
ACL is rewritten from a group to its members, they lose the older versions, and an administrator must restore them. A property test checks that the
intersection never grants more than either.
