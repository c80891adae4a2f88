# An upgrade under load

## Problem

The upgrade tests changed files only between restarts, and had no conflict copies, no file sets and no backup. Format 6 changes the leases of sets,
the keys of some names and what a restore does, so those were the likely places for a loss.

## Two checks

| Check | Load | Result |
|---|---|---|
| `TestUpgradeUnderLoadKeepsSavesCopiesAndBackups`, about a minute | 16 editors in two offices, about 1,000 saves. Two more offices are cut off with backlogs: one delivers its own with 0.5.0, and one is upgraded first. The backup of 0.5.0 is restored at the end. | No loss from 0.5.0. One run each from 0.4.0 and 0.3.0 had none either. |
| The [audit](audit.md)'s load and checker, with the restarts of an upgrade in place of its node faults, and its link cuts | Four offices, mounts and SMB. Three runs of about three minutes, the last to `e551dbe5`. One used SIGKILL and two SIGTERM. The second had 8,111 saves, 1,028 saves of sets and 1,708 transactions. | No acknowledged save was lost. |

The second is not kept, because its checker states the rules of 0.6.0 and so reports the old filers. The same restarts with only new programs gave no finding in 6,219 saves.

| Finding | Cause |
|---|---|
| Outdated queries, corrupt listed copies and needless copies of SQLite databases, also in an upgraded office | An old filer's query takes no lease. They end with the last old filer, so the changelog says to wait for it. |
| A save by rename keeps the document's mode | The rule before [NTFS permissions](ntfs-permissions.md) |
| A save of a model is in no whole set | An old filer does not know that set. Each changed member was in a visible copy of its own. |
| Writes to a model's log are missing; a block or a revert has no effect | An old filer acknowledges no plain `write`, and has neither command. |
| An office gets the leases of unchanged parts back, long after its upgrade | It looked like a fault of [leases ahead](leases-ahead.md). But the office had opened them for writing under 0.5.0, which keeps every lease, so it counts as their last editor. |

## Release numbers

Packages had versions such as `0.20270108.091400`, which sort above `0.6.0`, so `apt` would have taken the first numbered release for a downgrade. The package now has an epoch.
