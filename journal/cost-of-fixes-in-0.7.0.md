# What the fixes of 0.7.0 cost the peak

The fixes since 0.6.0 change both the filer and the hub. This compares 0.6.0, `c23f99d5`, with `1c64e676` on a morning peak in which a primary and a hub node are killed.
The later commits of 0.7.0 were not timed. They change exclusions of shares, failed saves of file sets, the order of deletions, and directories that are moved or removed in an outage.

```sh
go build -o bin/ ./cmd/leasefs ./cmd/leasefs-bench
bin/leasefs-bench failover --leasefs "$PWD/bin/leasefs" --victim filer,hub --smb --offices 40 --opens 3000 --duration 60s \
  --mean-size 400kB --unopened-files 1 --users 20
```

All nodes, clients and emulated links shared one otherwise idle virtual machine: 32 AMD EPYC cores, 128 GiB, one ext4 disk, Linux 6.18 and Samba 4.17.12.
The commits ran alternately, `c23f99d5` first, three times each, with seed 1 and no warm-up run. The benchmark's code is the same in both.

## Every run

Times are in milliseconds unless a row has another unit. The ideal p99 open wait is 370 ms in every run.

| Runs 1, 2 and 3 | `c23f99d5` | `1c64e676` | Ratio of the medians |
|---|---|---|---|
| p99 open wait, 2,997 write-opens | 415, 398, 390 | 416, 401, 397 | 1.01 |
| Over the ideal | 1.12, 1.08, 1.06 | 1.12, 1.09, 1.08 | |
| Median open wait | 13.0, 10.1, 9.3 | 13.9, 9.4, 9.3 | 0.93 |
| Longest open wait | 638, 561, 537 | 616, 538, 527 | 0.96 |
| p99 wait of repeat opens | 144, 141, 118 | 136, 167, 123 | 0.97 |
| p99 wait of first opens | 285, 294, 279 | 291, 283, 280 | 0.99 |
| p99 wait of lease moves | 557, 525, 518 | 544, 530, 519 | 1.01 |
| p99 wait of read-only opens | 258, 257, 256 | 260, 256, 255 | 1.00 |
| p99 wait in the worst office; the ideal is 494 | 557, 525, 532 | 616, 530, 519 | 1.00 |
| p99 absolute time; the ideal is 443 | 463, 465, 458 | 468, 458, 460 | 0.99 |
| Median of all 898 saves | 50, 45, 43 | 55, 43, 42 | 0.94 |
| p99 of all saves | 435, 419, 396 | 514, 411, 432 | 1.03 |
| Slowest save | 1,027, 1,016, 1,023 | 1,033, 1,013, 1,013 | 0.99 |
| p99 of the 844 saves with a standby | 223, 250, 93 | 201, 204, 86 | 0.90 |
| Median of the 54 saves without one, less 1.3 link times | 328, 305, 297 | 325, 303, 299 | 0.99 |
| The slowest of those | 536, 546, 474 | 673, 484, 989 | 1.26 |
| Median primary, % of a core | 12.6, 11.3, 11.1 | 12.6, 11.1, 11.3 | 0.99 |
| Busiest hub node, % of a core | 134, 138, 135 | 134, 134, 137 | 1.00 |
| Median primary, resident MB | 275, 267, 271 | 282, 283, 275 | 1.04 |
| Largest primary, resident MB | 382, 607, 632 | 633, 666, 633 | 1.04 |
| Largest hub node, resident MB | 1,299, 1,366, 1,231 | 1,304, 1,356, 1,284 | 1.00 |
| WAN MB up | 97.2, 97.1, 97.2 | 97.3, 97.2, 97.3 | 1.00 |
| WAN MB down | 1,015, 1,011, 1,020 | 1,019, 1,001, 1,014 | 1.00 |
| Seconds that the cores waited for their host, with set-up | 415, 35, 5 | 494, 2, 2 | |

The host was busy during the first run of each commit, which is also each commit's worst for the p99 open wait.

## Verification

Every byte that a client read was verified, and each run read back all 776 saved files at the end. Files that nobody opened were not read.
No run had a lost save, double grant, stale write-open, wrong refusal, corrupt read, conflict copy or failed operation.
In each run the failover interrupted two opens or edit sessions, which the benchmark does not count as failures.

## What the fixes cost

The p99 open wait rose by 3 ms and the p99 save by 12 ms in the median. Both lie inside the range of 0.6.0, so these runs show no cost in either, and none in CPU time.
Two figures are worse, and neither was traced:

- The median primary has about 11 MB, or 4%, more resident memory. It had more in each of the three pairs of runs.
- The slowest save without a standby exceeded the range of 0.6.0 in two runs, by 127 and 443 ms. That is one save of 54 in each run, and their median did not change.

The machine was 37 to 48% busy during the peak, so these runs say nothing about a saturated filer or hub. They have one seed and no packet loss.
