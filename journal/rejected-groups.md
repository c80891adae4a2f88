# What a rejected commit group keeps

## Problem

The rule was: a rejected group keeps its saves, as one conflict copy per edit session and name, and discards its renames and
deletions. Discarding a rename looked safe, because the contents stay at the source. The simulation lost data in two ways.

1. `x` is renamed to `y`, and a new `x` is saved, in one group. `y` collides, so the rename is discarded. Nobody contends for
   `x`, so its save is applied, over the only name of the renamed contents.
2. A session that has lost its lease saves `x`, which becomes its conflict copy, and renames it, which is discarded. The session
   lingers, so the next save of an unrelated `x` updates that copy.

In both cases the bytes were still in a history, where no user would look.

## Options

- Keep every rejected rename as a conflict copy. Never loses anything, but renaming 500 files against a colleague's change makes
  500 copies of unchanged files.
- Apply no save whose group deletes the name. That is every save by rename, and the edge coalesces the deletion away, so it
  also misses case 1.
- Follow the contents. Chosen. A rename counts as a save if a save or a new directory replaces its contents at the source,
  whether they are the head, a save in the group or the session's copy; this is repeated, because a kept rename can displace
  another. A copy stops growing when a group ends its name with other contents or none, or starts from an absent name. That
  needs no knowledge of the rename, which may be in another shard.

## Other choices

- A possibly torn save gets a copy of its own. As the session's copy it would replace an acknowledged save.
- A copy made by a save by rename takes the permissions of the version it was based on, not the temporary file's. Taking the
  head's would be wrong for a name collision, where the head is a stranger's file.
- An applied copy keeps the caller's fence if the caller still holds the name. A fresh one would be higher than that holder's
  next commit, and fences in a history would fall.
