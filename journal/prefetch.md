# What an office fetches before it is asked

## Problem

A write-open needs a lease and bytes. Fetched one after the other, a lease move costs three round trips before the
first byte, and a program that reads many small files pays a round trip for each.

## What is done

| Rule | Why |
|---|---|
| A write-open starts fetching the catalog's head while it waits for the lease. | The feed keeps the catalog current, so the head is nearly always the one that the grant confirms. |
| A new version from another office is fetched if this office opened a file in that directory in the last 14 days. Backups are skipped. | About 65% of files are opened only once in the published trace, so interest in a file predicts less than interest in its directory. |
| Three opens in one directory, each within 20 ms of the last read, fetch its files of up to 8 MiB, 256 MiB at most. The next directories of the same walk are fetched at their first open. | People do not open files 20 ms apart, so the morning peak does not trigger it. |

The last two run at the lowest priority of the link.

## Figures

The third rule by itself took `diff -r` of a 470-file tree at a 100 ms round trip from 49 s to 6.6 s, on a loaded machine.

The second has not been measured by itself. Its cost is bounded by the 40-office morning peak, in which the download
volume rose from 1,125 MB to 1,226 MB between the baseline and a commit that had it, along with deltas, which lower
that figure.
