# A finished query sent another office's SQLite transaction to a conflict copy

**Found by.** An independent, model-run test of the clients.

**How it showed.** An office was cut off for 9 s just after a read-only query. The office with the database's lease committed during the outage and after it. In some runs the later transaction was only in a visible copy.

**Cause.** The reader's office held the lease of the `-wal` name, so the writer created its log without one. After the outage the reader's empty log became the head.
The writer's first record replaced it, as intended. But the grant made the writer's edit session a branch, because the name had changed, and the hub rejected its later records.

**Fix.** The grant applies the same condition as that replacement, so the edit session gets its fence.

**Test.** `locks_and_sets/closed_reader_leaves_log_conflict` shows the rejection in each run without the fix. `locks_and_sets/closed_reader_diverts_leased_transaction` is the original case, a race.
It stays in the expected failures, because its loss did not show in six runs without the fix, so the link to this cause is inferred. The four that were traced had rejected commits; five runs with the fix passed, and the three that were traced had none.
