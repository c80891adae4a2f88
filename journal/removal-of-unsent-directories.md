# Removing a directory that the hub has not seen

## Problem

A directory that is made in an outage exists only in the log. Its removal dropped the records inside, so [acknowledged saves reached no history](bugs/removed-directory-of-outage-loses-saves.md).
Two earlier fixes had each kept one more kind of version as a copy beside the directory.

## Options

| Option | Result |
|---|---|
| Keep each author's last version as a listed copy | Not built. It is a third special case, still drops the earlier versions, gives `revert` nothing to undo, and lists every file of a removed build directory. |
| Log every removal after the `mkdir` | Built first. The hub applies its own rules, and the removal can be withdrawn. But the `mkdir` of a scratch directory [merged with another office's directory](bugs/removed-directory-merges-with-another.md). |
| **Log it only if the hub must keep a version** | Chosen. That is another user's change or contents, or a version that is due to become a conflict copy. A user's own saves are dropped with the directory, as before. |
| The same, and give the records inside groups of their own | Not built. A contested move out of the directory would then not bring the directory back, but the hub would lose the two halves of that move, by which a later restriction reaches the earlier versions. |

One name can now have several directories in the log. Each gets the next generation's ID, so a move of their parent and a renewal of the first ID rewrite the whole queue of that name.

## What changed for users

A directory whose removal is logged behaves like one from before the outage. It reappears if it gets a visible conflict copy, or if a move out of it is contested.
A directory that was made before the removal cannot be renamed to that name until the link returns, because its `mkdir` precedes the removal in the log.

## Wrong guesses

- The renewal of an ID first rewrote only the records of that directory. That put its `mkdir` behind its own removal, and the next directory of the name became a conflict copy.
