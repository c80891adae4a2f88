# A byte-range lock needs the lease

**Problem.** Byte-range locks bound one office. Two offices could hold conflicting ones, and the filer imitated SQLite's consistency for
readers elsewhere: it paired handles into connections, tracked each log's base, and published logs early. Nine scripts still failed, one with a lost transaction.

**Rule.** Each byte-range lock needs the lease of its file's set, and keeps it until its release. A lock through a superseded handle fails with `ESTALE`.
A write handle has the lease already, so only a read-only handle adds state: a holder that refuses recalls.

## Options

| Option | Result |
|---|---|
| Ranges published as leases, with a token for each file (63131f6b, removed in 1ec870e3) | Wrong sums, refused saves in an outage and queries of 13 s. It let several offices read at once, so a lock could still pair an old database with a later log. |
| A write handle for each lock, as `flock` has | Not built. It would store an edit session for each query, and keep a departed reader's lock across a failover. |
| Forwarding requests to the holder | Not built. A mapping cannot be forwarded, and each lock would cost a round trip. |
| Refusing `-shm` over SMB | Not needed: admitting one machine at a time passes the five scripts with Linux's client. |

## What the rule needed besides

- **A process's other descriptors.** SQLite locks a file once for all connections of a process. An older connection would read its superseded version under
  a newer one's lock, without a request. So a lock fails the reads through its process's superseded handles of that file.
- **A lease that ends under a lock.** A connection in WAL mode locks the database once, and then only the index. Those locks fail once a read-only connection's lease has ended.
- **A branch is its editor's.** A first version granted any lock on a file whose edit had outlasted the lease. A colleague's new query then missed another office's rows
  (`query_reads_colleagues_lost_branch`). Now only the editor's client gets one.
- **A journal is no save of its database.** The hints took one that a program had left for a save in progress, and refused the next office for seconds.
  Taking turns failed with `journal_mode=truncate`, and after an exit without a close.
- **Write caching needs a write handle**, because a client with that right sends no locks. The break that ends handle caching takes it along, so it costs no message.
- **A journal's lost handle ends with its user's close of the database.** After a failover no connection opens an empty or invalid journal for writing, so its recovered edit session
  kept the set's lease for a term (`journal_mode=truncate` and `persist`). It does not end at the database's reopen, because an SMB client then still has to reopen its `-shm` file.
- **An outdated log.** Without the log's base, a leftover log that was checkpointed into a replaced database made only a listed copy of it. The lease covers both files, so the office that replaces a database
  sees the log, and stores its file ID in `Inode.outdated_log_id`. That takes about 20 lines, where tracking the base took 187, and one more catalog read in each change. A restore needs none, since it restores the log too.
  A database that format 5 replaced lacks the mark, and gets a listed copy.
- **A transaction may undo another.** The comparison of contents took one that restored earlier values for an outdated buffer: 3 to 6 needless visible copies in about 300 transactions, and now none in 345.
  A database with an open journal is exempt, like a document with an owner file. With `journal_mode=memory` or `off` it is still compared.

## Wrong guesses

- That the fixed write time of an open `-shm` file could go, once no other machine can touch the file. A `chmod` of its directory still breaks the SMB lease.
  Without the fixed time, Linux then lost the second of three transactions (`directory_change_loses_linux_wal_transaction`). So `clientcache/sharedmemory.go` stays.
- That provenance needs no database case. A checkpoint overwrites pages that it has not read, so one stays: a write by a client that has the log open counts as a reload.

## Deleted, and costs

`walbase.go`, `walconnection.go` and `walname.go` had 486 lines. The product is about 180 lines shorter, and the tests about 500.

- One office at a time queries a database, and only the holder in an outage. Permission to read a file is enough to keep other offices from writing it.
- A blocked user gets no byte-range lock, and so cannot query a database.
- A read-only connection that is opened before another office's last save has arrived fails with "disk I/O error" until it reconnects.
  With `mmap_size`, a superseded connection beside a newer one of its process can get `SIGBUS` instead.
- A local program's lock on a file with a mutex's name still counts as a `flock`, which orders its holders' saves. A shared one does not exclude an SMB client in another office.

## Tests

These scripts demanded or presumed a query in one office while another has the database. The tables that replace them say for each step whether it must succeed or be refused,
compare each row with a model, and end with every committed transaction in both offices and no visible copy.

| Table | Replaces |
|---|---|
| `database_admits_one_office` | `busy_writer_refuses_database_query`, `normal_synchronous_writer_refuses_query`, `long_transaction_refuses_database_query`, `reader_displaces_database_transactions`, `older_connection_misses_local_transaction`, `reader_opens_log_before_database_commit`, `reader_mixes_older_log_and_local_checkpoint`, `reader_mixes_older_database_and_restarted_log` |
| `superseded_connection_reads_no_rows` | `reconnection_keeps_failing_beside_open_connection`, `idle_connection_refuses_newer_connection`, `older_connection_mixes_database_and_log`, `reused_descriptor_mixes_database_and_log`, `reader_mixes_database_and_newer_log`, `second_connection_reads_across_local_checkpoint`, `older_index_admits_local_checkpoint`, `older_index_admits_checkpoint_into_mapping` |
| `database_stays_with_holder_in_outage` | `outage_refuses_database_query`, `database_is_readable_during_writers_outage`, `query_in_outage_copies_database`, `finished_query_blocks_saves_in_outage`, `closed_reader_leaves_log_conflict`, `colliding_log_is_copied_without_database` |

| Changed test | Reason |
|---|---|
| `touch_loses_linux_wal_transaction` | The touch is now refused, which its set-up took for a failure. |
| `harness/guestdatabase.py` | The open connection refuses the other office's query. That office queries a copy, and the database after the close. |
| `pending_open_cancels_share_mode` | Its reader locks a viewer's range, since any other would refuse the saves of its set-up. |
| `immediate_cached_lock_ignores_local_lock`, `linux_first_open_reads_zeros`, `linux_shared_handle_reads_zeros` | They fail in the same way on stock Samba 4.17.12 with a local disk. They now assert the outcomes in `docs/smb.md`, that no bytes are lost, and that the documented mount option prevents the fault. |
| `linux_read_beside_reader_is_refused` | It asserts `EBUSY` or the right bytes, success after 1 s, and a copy with the colleague's lines. |
| The six tests of `walname_test.go` | They had a reader create a log without the database's lease. `rangelock_test.go` asserts the refusal, and that the holder's log of an outage commits. |
| `TestJournalThatGetsNoLeaseIsKeptWithItsDatabase` | A connected office is refused the log, so both offices are cut off for the collision. |
| `TestDeletedJournalThatGetsNoLeaseDoesNotRejectItsDatabase` | The log's lease now leaves with the database's, so the cut follows that hand-off. |
| The fixture of `breaker_test.go` | Its handles are writable. `TestReadOnlyHandleLosesWriteCaching` has the other case. |

`concurrent_offices_lose_no_transaction` runs 24 programs at random through two outages. Before the rule, it had at least 35 outdated results; now it has none, and accepts no visible copy.
`database_is_released_after_failover` fails over with each kind of journal open.
`viewing_takes_no_lease` runs LibreOffice and a compound file's locks, and `geopackage_layers_in_turn` runs GDAL. No Windows program was tested.
