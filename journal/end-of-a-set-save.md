# Where the save of a file set ends

**Problem.** No call marks the end of a shapefile's save. The filer committed 0.3 s after the last member, and the [audit](audit.md#half-of-a-save) saw a stall of 0.36 s split a save.
The same missing notion let the last member [leave its branch](bugs/last-member-leaves-branch.md), and let the members before a failed one [become the heads](bugs/failed-save-leaves-mixed-set.md).

**Decision.** The filer keeps one record for each user's save of a document. The save lasts until that user has saved no member for 10 s of idle time, which excludes pauses of the process and locked directories.
The commit and the branch consult that record. A new primary rebuilds it from the log.

| Option | Result |
|---|---|
| Wait longer only while another member is open | Rejected without a trial. A program that closes each member has none open in its pause, and a GIS keeps all open for hours. |
| 10 s, then upload and commit | Rejected without a trial. It adds the upload to the delay, and leaves the link idle. |
| 10 s, with the upload at once | Chosen. |
| Commit a save on a branch at once, since no reader waits for it | Rejected. The branch ends with its last commit, so the rest of a paused save would replace the original. |
| Send a failed save to a copy at once | Rejected. Its repetition would follow the branch, and never take effect. |
| Let a failed save wait for its repetition, and then send it to a copy | Built in bbafa3db, and undone. It [diverted other changes too](bugs/failed-save-diverts-later-changes.md). |
| Let a failed save wait for its repetition, and then commit it | [Chosen](bugs/failed-save-leaves-mixed-set.md). |
| Let `wait-committed` pass over a failed save whose members are open | Tried. It reported success with an acknowledged 4 MiB still in the office. |

The first version also counted a viewer's named stream as a step, which kept its leases for 10 s.

**Cost.** Three members of the given size, 100 ms, 20 Mbit/s, on a busy machine. Each figure is in seconds from the last close, over three runs; the last row has one.

| | 4 KB, before | 4 KB, after | 3 MB, before | 3 MB, after |
|---|---|---|---|---|
| Another office reads the save | 0.58 to 0.70 | 10.6 to 10.7 | 4.7 to 4.9 | 10.5 |
| Its write-open at once returns | 0.30 to 0.40 | 0.47 to 0.49 | 4.6 to 5.0 | 4.7 to 4.9 |
| A write-open 6 s later takes | 0.23 | 0.32 | 0.36 | 0.33 |

The first row is also the time in which an outage keeps a save in its office. Someone who saves every 5 minutes thus meets 3.5% of outages with an uncommitted save, instead of 0.2%.
That save takes effect when the link returns, unless another office has edited the set after the term. A lone file with a member's suffix, such as a `.dbf` or `.map`, has the same delay.

**What remains.** A pause of over 10 s, a pause of over 0.3 s while all members are closed and another office asks, and a program that stops between two members all look like a finished edit. `long_pause_splits_save_of_set` shows the first.
No timeout fixes that. In one history a program saves and closes `roads.shp`, and has finished, so the save must commit. In another it makes the same calls, and saves `roads.dbf` just after the timeout, so it must not.
Up to the commit the filer has seen the same calls at the same times.

## Effects of the delay

An independent test found three. The [first](bugs/revert-undoes-set-before-since.md) is fixed for `revert`, and the [others](bugs/set-wait-delays-restriction-and-move.md) are fixed.

| Script | Effect |
|---|---|
| `revert_undoes_save_before_since` | `revert --since` and `restore --at` compare commit times, so they count a save as up to 10 s later than it was, or 20 s in a series. |
| `waiting_set_delays_chmod` | A restriction of the set waits with its save. |
| `renamed_directory_lacks_set` | The rename of the set's directory does not end the wait, so another office sees that directory without the set. |
