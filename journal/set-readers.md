# Readers see a file set whole

## Problem

A reader that polled for a new member of a geodatabase got it before the other 1,999 files of its commit. If the hub failed then, the office showed that mixture for the whole outage.
See [the runs](set-versions.md#faults-between-the-parts). The catalog took each entry from whichever response came first, and only the change feed delivers a commit whole.

Tests with a delayed feed showed four such responses, not one:

| Response | What it brought alone |
|---|---|
| A lookup | A new member, since its announcement makes the office ask |
| The second page of a listing | The members after the page's start |
| A grant, if the directory has had more than 64 KiB of changes | The granted member |
| The rejection of a save, while the other office has the set open | The heads of the rejected names |

A load on the real programs then found a fifth cause. The feeds of two shards have no common order, so an office showed the new save in one directory of a geodatabase and the old one in another.

## Options

| Option | Verdict |
|---|---|
| A lookup carries the changes of its directory, as a grant does | Not built. Beyond 64 KiB it needs the wait below anyway, and it does nothing for listings. |
| Every entry ahead of the feed waits for it | Not built. After an outage the feed can be 256 MiB behind, and each new file would wait for that. |
| Store the entry, and refuse the set until the feed has arrived | Not built. A failure in between would make a set unreadable whose previous state the office had whole. |
| Only set members wait, before they are stored | Chosen. If the link fails meanwhile, the response is dropped and the office keeps the previous state. |

A page waits for the position at which the hub read it, not for those of its entries, because it omits deleted members. Pages of subdirectories that nobody asked for are dropped instead.
The background fill has no path for a directory, so all its pages wait. A grant of that kind is unusable until the feed arrives, so it simply does not store its entry.

## Saves in parts

While a directory has a save mark, lookups, listings and read-opens of that set wait up to 20 s and then fail with `EAGAIN`, or with `EHOSTUNREACH` if the hub is unreachable.
Showing the previous state instead would need a second, durable catalog for the held-back parts. It would still refuse in an office that lists the directory for the first time, since the hub has only the present heads.
The cost is that a hub outage that begins while the parts are applied makes that set unreadable in other offices until it ends. Files that are open stay readable.

The marks also order the shards. All pass the announce barrier before the first part, so an office whose catalog is fresh has every mark before it has any part.
An office that is catching up may not. It therefore keeps an ended mark in force, durably, until all its shards are fresh. After a catalog reset that applies to every geodatabase of the shard, because a listing omits ended marks.
