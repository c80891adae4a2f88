# Journal

Each entry records one decision: the problem, the options with their measurements, and the wrong guesses. It describes the code of its time; the [manual](../README.md#documentation) describes the present.
A † marks an entry that a later one has [superseded](#superseded-entries), whole or in part.

[`bugs/`](bugs) has one short entry for each bug, named after its symptom, with its cause, fix and test. "Open" there is the state at the time of writing. The README lists the bugs that are [open now](../README.md#known-issues).

## Leases

- [Locks belong to names](locks-on-names.md)
- [The lease term, the clock margin, and where the countdown lives](lease-term-and-margin.md)
- [A long term, and returning shared leases early](term-and-early-return.md) †
- [A durable lease table, so that nothing is reclaimed](token-recovery.md)
- [New names are announced before they exist](announce-barrier.md)
- [One directory lease covers old and new names](directory-leases.md) †
- [Viewing locks nothing](transient-leases.md)
- [Leases ahead, for the length of a burst](leases-ahead.md)
- [A lease move directly after a save](lease-moves.md)
- [Changing a tree that another office holds](foreign-trees.md) †
- [An expired lease commits nothing](expired-leases.md)
- [flock across offices](flock.md) †
- [A byte-range lock needs the lease](range-locks.md)
- [What a refusal in an outage says](outage-errors.md)
- [Overload must not look like a failure](overload-refusals.md)
- [Late is not dead](late-is-not-dead.md)

## Saves and conflict copies

- [Remembering what each user has seen](seen-versions.md) †
- [What a save may replace](provenance.md)
- [Editors that do not cooperate](uncooperative-editors.md)
- [A transaction is proof](database-transactions.md)
- [When an edit session ends](edit-session-lifetime.md) †
- [Edit sessions as a state machine](edit-session-state-machine.md) †
- [Acknowledged calls are final](acknowledged-calls.md)
- [Saves that fail or are interrupted](failed-saves.md)
- [Where the save of a file set ends](end-of-a-set-save.md)
- [A refusal is not a crash](refusals.md)
- [A program cannot replace a database that it failed to open](unread-databases.md)
- [What a rejected commit group keeps](rejected-groups.md)
- [A guess about a backup only admits the call](backup-guess.md)
- [Application profiles](application-profiles.md)
- [Resolving a conflict in one commit](conflict-resolution.md)
- [`rm -r` can meet a conflict copy](recursive-removal-meets-copy.md)
- [Limits with a defined outcome](defined-limits.md)

## File sets

- [Keeping files that belong together consistent](file-sets.md) †
- [File sets and deleted versions across restores and takeovers](set-recovery.md) †
- [One lease for a file set](set-leases.md)
- [One version for a file set](set-versions.md)
- [Readers see a file set whole](set-readers.md)
- [Revit worksharing across offices](revit-worksharing.md)
- [A call in a shared model examines only its changed members](large-shared-models.md)

## Names and permissions

- [Case-insensitive names under a case-sensitive kernel](case-insensitive-names.md)
- [Renaming and removing a new directory in an outage](directories-in-an-outage.md)
- [Removing a directory that the hub has not seen](removal-of-unsent-directories.md)
- [A directory that moves above expired leases](moved-directories.md)
- [Two-phase transactions between shards](cross-shard-transactions.md)
- [A history that follows the file](history-across-renames.md)
- [Deciding access in one place](access.md) †
- [NTFS permissions, and copies that follow their original](ntfs-permissions.md)

## The pair of filers

- [The pair's quorum](pair-quorum.md)
- [Write-through mode](write-through.md) †
- [Pipelined write-through](pipelined-write-through.md)
- [Why no save overtakes a batch that awaits its upload](overtaken-batches.md)
- [Staging: append-only segments that stream to the standby](staging-segments.md)
- [Why copying in small files takes 8 ms a file](small-saves.md) †
- [One log for records and small saves](write-path.md)
- [Shared checkpoints for SMB writes](shared-checkpoints.md) †
- [SMB writes are answered from memory](held-writes.md)
- [How soon a failure is noticed](failure-detection.md) †
- [A filer that gets too little CPU time](starvation.md)

## A filer's speed

- [Saves at local speed: the present path, its rooflines and a design](save-rooflines.md)
- [The floor of a small operation](small-operations.md)
- [Saves and cached reads of several megabytes](large-saves.md)
- [A filer against a local file server](local-server.md)
- [The requests of a small SMB operation](smb-requests.md)
- [Reading the kernel's requests](fuse-request-loop.md)
- [What the kernel may cache](kernel-caching.md)
- [Waiting outside the kernel's lock on a directory](directory-lock.md)
- [Keeping the disk out of the office-wide lock](disk-outside-the-lock.md)
- [Handing the file system's mutex to the next goroutine](mutex-handover.md)
- [Why saves on one machine were slower than the baseline's](cache-writeback.md)
- [Transfers and saves on a disk that cannot keep up](slow-disk-hand-offs.md)
- [The memory and CPU time of a byte](pooled-buffers.md)
- [The cost of an idle filer](idle-filer.md)
- [Waits in the path of a call or a commit](waits.md)
- [The filer's cost is spread evenly, so only partitions can multiply its rate](filer-cost.md)

## Samba and its clients

- [Running Samba in its own namespaces](samba-namespaces.md)
- [Supporting several versions of Samba](samba-versions.md)
- [What SMB clients may cache](smb-client-caching.md)
- [A lease break that Linux's SMB client ignores](continued-lease-breaks.md)
- [A client's first page overwrites a local program's writes](outdated-write-back.md)
- [Samba's second](prompt-smb-retries.md)
- [Previous Versions without snapshots](previous-versions.md)
- [SMB deletions, restored streams and symlinks in Previous Versions](smb-deletions-and-previous-versions.md)
- [The filer raises Samba's listen backlog](returning-connections.md)
- [The mount edits Samba's DOS attributes to show offline files and to keep creation times](windows-attributes.md)

## Transfers and the link

- [Chunk size, deltas and the manifest](chunks-and-deltas.md)
- [Uploading during the write, and downloading during the upload](early-upload-and-cut-through.md)
- [Pacing bulk transfers](bulk-pacing.md) †
- [Making TCP send when the pacer says](real-tcp.md) †
- [An awaited download in one round trip and its link time](awaited-downloads.md) †
- [Which bytes a filer downloads first](download-priority.md)
- [How much a filer has in flight](transfer-windows.md)
- [Mirroring small writes on a path that loses packets](control-under-loss.md)
- [Detecting a dead connection, and replacing it](connection-liveness.md)
- [How many commits an office has in flight](commit-concurrency.md)
- [One budget for the commits of a backlog](commit-budget.md)
- [Fixed counts that change an outcome](fixed-counts.md)
- [Downloads as datagrams with parity](datagram-downloads.md)

## Cache and prefetch

- [Cache eviction, pins and the standby's cache](cache-eviction.md)
- [What an office fetches before it is asked](prefetch.md) †
- [Keeping an office's projects cached](projects.md) †
- [Fetching a document's references](references.md) †
- [Prefetch on a bottleneck that offices share](shared-bottleneck.md)
- [Opens in a tree of 50 million entries](catalog-fill.md)
- [Prefetch grows with its measured accuracy](prefetch-accuracy.md)

## The hub

- [Shards by directory ID](sharding.md)
- [Grants and commits per second](hub-throughput.md)
- [Admission control at the hub](hub-admission.md)
- [What saturates beyond ten times the load](load-saturation.md)
- [The change feed costs offices times commits](feed-fan-out.md)
- [Every office still gets every change, and an import is paced](feed-subscriptions.md)
- [A foreign change costs half the bytes, and nearly the same CPU time](feed-cost.md)
- [A hub with 50 million entries](large-namespace.md)
- [Adding and removing hub nodes](hub-membership.md)
- [How a hub node finds out that its disk is old or empty](hub-disk-verification.md)
- [Leaders follow demand, filers use the nearest region, and Raft calls overlap](regions.md)
- [On a saturated hub node, leases go first at the processor, the bucket and the network](hub-knee.md) †
- [A hub node pauses its downloads while its network has a queue](hub-egress.md)
- [What an open costs the hub, and a slow hub node](hub-cost-of-an-open.md)

## Object store and recovery

- [The blob service and its stores](blob-service.md) †
- [Bounding a hub node's requests to the bucket](bucket-requests.md)
- [Encrypting the bucket](bucket-encryption.md)
- [Versioned buckets, throttling, and the contracts of three libraries](storage-libraries.md)
- [Collecting chunks that filers may reuse at any time](garbage-collection.md)
- [The hub's archive](hub-archive.md) †
- [Reclaiming leases after a restore](lease-reclaim.md)
- [Only the object store defines a commit](archived-commits.md)
- [Backing up the object store](backups.md)
- [An outage of the object store fails only the opens that need it, and soon](store-outage.md)

## Administration

- [Running the manual on hosts without a checkout](installation.md)
- [Enrollment, renewal and revocation](enrollment.md)
- [Safe defaults](safe-defaults.md)
- [Throttling, wrong clocks and edited files](transient-failures.md)
- [The mount point while nothing is mounted](bare-mount-point.md)
- [Importing as an office of its own](import.md)
- [Lists that tell the truth](long-lists.md)
- [The console's answers after renames and failovers](console-renames-and-outcomes.md)
- [The activity log, blocks and reverts](activity-and-revert.md)
- [A revert plans by documents and sets](revert-plan.md)
- [A version records its coauthors](coauthors.md)
- [One commit time across shards](shared-commit-time.md)
- [Usage, snapshots and quotas](space.md)
- [Shares are paths in the firm's settings, and their directories cannot move](shares.md)
- [An exclusion is a limit of a version and of a directory](excluded-offices.md)
- [Console accounts and requests to other offices are part of the firm's settings](help-desk.md)
- [Filers measure their own latencies, and a limit caps the pacer's rate](performance-and-limits.md)
- [An upgrade under load](upgrade-under-load.md)

## Structure of the code

- [The split of the edge core](edge-split.md)
- [Scenarios for the components of the edge core](edge-scenarios.md)
- [Splitting the pair and the file store](pair-and-file-store-split.md)
- [Components and scenarios of a shard](hub-components.md)
- [The code against its libraries](library-review.md)

## Tests and what they found

- [The full test run on eight cores](tests-on-eight-cores.md)
- [The seeded simulation](simulation.md) †
- [The last findings of the simulation](rare-simulation-findings.md)
- [Checks of invariants](invariant-checks.md)
- [The fault test, and what it found](fault-test.md)
- [Tracing the last failures under real faults](real-fault-traces.md)
- [The last failures of the uncooperative editors, and a review of their checks](rare-failures.md)
- [Five tests that failed now and then](unreliable-tests.md)
- [Tracing the suspected losses at c2f7336e](suspected-losses.md)
- [A soak with faults](soak.md)
- [Loads on 0.7.0, with 32 cores](loads-on-0.7.0.md)
- [An independent audit of the promises](audit.md)
- [Review of the fault tests and checkers](checker-review.md)
- [The link emulator has two modes behind one loopback address](link-emulator.md)

## Benchmarks

- [The benchmark and its baseline](benchmark-baseline.md)
- [One benchmark command on every machine](benchmark-across-machines.md)
- [Measuring the peak against its ideal](peak-ideal.md)
- [Tracing the peak's slow opens](peak-traces.md)
- [A collapsed peak, and the measurements around it](final-measurements.md) †
- [Getting through ten minutes](ten-minute-peak.md) †
- [The peak at full size: where the time goes](full-size-peak.md) †
- [The peak at full size in 0.7.0: where the time goes](full-size-peak-0.7.0.md)
- [What the fixes of 0.7.0 cost the peak](cost-of-fixes-in-0.7.0.md)
- [Earlier results](earlier-results.md)
- [The corrupt reads of a peak without a standby were the benchmark's error](failed-saves-in-a-peak.md)

## Reviews

- [A second reading of the changes since 9ecbe1b](code-review.md)
- [A review of the changes since dd3904b](late-review.md)
- [A review of the code that earlier reviews left out](operations-review.md)
- [A newcomer's reading of the manual](newcomer-reading.md)
- [Contradictions in the manual](contradictions.md)

## Superseded entries

| Entry | What no longer holds | Superseded by |
|---|---|---|
| [seen-versions](seen-versions.md) | All | [provenance](provenance.md) |
| [edit-session-lifetime](edit-session-lifetime.md) | Most rules | [edit-session-state-machine](edit-session-state-machine.md), [acknowledged-calls](acknowledged-calls.md) |
| [edit-session-state-machine](edit-session-state-machine.md) | Putting a document back after an interrupted save | [acknowledged-calls](acknowledged-calls.md) |
| [directory-leases](directory-leases.md) | Leases for bursts | [leases-ahead](leases-ahead.md) |
| [foreign-trees](foreign-trees.md) | Leases taken ahead | [leases-ahead](leases-ahead.md) |
| [references](references.md) | Leases taken ahead | [leases-ahead](leases-ahead.md) |
| [term-and-early-return](term-and-early-return.md) | The release after the commit; keeping a lease without an edit | [lease-moves](lease-moves.md), [transient-leases](transient-leases.md) |
| [flock](flock.md) | Byte-range locks that only the kernel keeps | [range-locks](range-locks.md) |
| [file-sets](file-sets.md) | A lease and a commit for each member | [set-leases](set-leases.md), [set-versions](set-versions.md) |
| [set-recovery](set-recovery.md) | Repairs from offices' caches after a restore | [archived-commits](archived-commits.md) |
| [hub-archive](hub-archive.md) | Dropped leases; offices that resend commits | [lease-reclaim](lease-reclaim.md), [archived-commits](archived-commits.md) |
| [access](access.md) | A save by rename that takes the document's permissions | [ntfs-permissions](ntfs-permissions.md) |
| [write-through](write-through.md) | One update at a time | [pipelined-write-through](pipelined-write-through.md) |
| [small-saves](small-saves.md) | The proposed design | [write-path](write-path.md) |
| [shared-checkpoints](shared-checkpoints.md) | A durable checkpoint for each SMB write | [held-writes](held-writes.md) |
| [bulk-pacing](bulk-pacing.md) | The longer queue; the estimate of the capacity | [real-tcp](real-tcp.md), [awaited-downloads](awaited-downloads.md) |
| [real-tcp](real-tcp.md) | Padding and slow start | [awaited-downloads](awaited-downloads.md) |
| [blob-service](blob-service.md) | The limits on requests to the bucket | [bucket-requests](bucket-requests.md) |
| [prefetch](prefetch.md) | The second and third rules | [projects](projects.md), [references](references.md) |
| [simulation](simulation.md) | The open findings | [rare-simulation-findings](rare-simulation-findings.md) |
| [final-measurements](final-measurements.md) | The collapsed peak | [ten-minute-peak](ten-minute-peak.md) |
| [projects](projects.md) | The fixed limit on unread bytes | [prefetch-accuracy](prefetch-accuracy.md) |
| [ten-minute-peak](ten-minute-peak.md) | The figures of forty offices | [full-size-peak](full-size-peak.md) |
| [full-size-peak](full-size-peak.md) | The figures of 40, 200 and 400 offices | [full-size-peak-0.7.0](full-size-peak-0.7.0.md) |
| [awaited-downloads](awaited-downloads.md) | Downloading a file's end twice | [datagram-downloads](datagram-downloads.md) |
| [failure-detection](failure-detection.md) | The table for hub nodes 80 ms apart | [regions](regions.md) |
| [hub-knee](hub-knee.md) | The limit on a node's downloads | [hub-egress](hub-egress.md) |
