# The activity log, blocks and reverts

An administrator could ask who had deleted a known path, but not what a user had done, and could undo only everybody's changes at once.

## Where the rows come from

| Option | Outcome |
|---|---|
| Scan every name's history | Exact, but a query costs the size of the tree, and its rows come in the order of names, so each page needs the whole scan. |
| Read the change feed | In time order, but bounded by bytes, dropped by a rebuild of the hub, and without the previous state that tells a save from a `chmod`. |
| **Write a row with each commit** | Chosen. The state machine has both heads in hand. It costs one more small key in a write that is made anyway, and is archived with the shard. |

The log starts with the upgrade; earlier changes are not added. Rows are written only once a command of control version 6 has been applied, because an older replica would not write them.

## The alert

Counting calls in the filer would have put a lookup into every rename, and would count each editor's three renames. The hub's rows are net effects, so each hub node reads the last 70 s of them.
My first rule ignored files that their own user had written in the last ten minutes, to spare copies through temporary names. That also spared ransomware that starts on a freshly copied tree,
so only the first 10 s of a new file are exempt. The threshold of 100 files a minute follows from the slowest attacker, one thread that waits 385 ms for each lease. It has not been compared with a real firm's traffic.

## Blocks

The settings are one record in shard 0, which both filers of an office poll every 2 s and keep in a file. An attribute of the root would have needed no new message, but its change needs the root's lease,
which a cut-off office can hold for 37 minutes.

The first version refused only writes, so a `close` or `fsync` after the block made a half-written or emptied file the head. Both now fail like a write.

## Reverts

A revert reads the user's rows with the earlier and the present version of each name, and uses `ReplaceFiles` with the expected version, so it cannot overwrite a colleague. It stores nothing of its own:
a name that already equals its earlier state is skipped, which makes it resumable. Removals come after restorations, because a renamed file must not lose its new name while its former one is in use.

The first version ran its steps in a fixed order: recreate directories, restore files, remove files, and move or remove directories. It took any directory under a deleted one's name for the recreated one.
After `cp -r d new; rm -r d; mv new d` it therefore removed the user's `d`, restored nothing, and reported no failure. It also restored private files into an open directory.
No fixed order works, because each kind of step can need a name that any other frees. The steps now repeat until none can proceed. Of 60 random series of 7 commands, 59 then revert exactly.
The other has a cycle, which is listed. A temporary name would break a cycle, but an interrupted revert would leave it behind, so that was not built.

A set was first the names of one directory that the user had changed, so a colleague's later change of another member did not keep it. It is now the lease key, and a second scan of the log finds such changes.

A row was first the net effect of a commit on a name. An office's backlog commits several users' saves of a name together, so the earlier user had no row, and reverting the later one removed her work too.
A row is now the net effect of one user's consecutive changes. A revert also removed a conflict copy of the user's earlier save, because a colleague's outdated save had made it within the period.

## Speed

One run on a busy machine, before the steps were made to repeat: 10,000 files that were rewritten and renamed (20,000 names) were reverted in 31 s from another office, at a round trip of 100 ms.
That is about 5 minutes for 100,000, against a target of 2, which was not run. Each name needs its own lease and commit; neither is batched yet. The activity of 30,000 rows took 2.8 s as CSV. A tree of millions was not measured.
