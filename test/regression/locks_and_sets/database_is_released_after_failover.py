"""After a failover with a SQLite journal open, a new connection in that office sees each committed transaction, and its close frees the database."""

from harness.cluster import run_scenario
from harness.databasesteps import check_table

# The first open of each file with an interrupted save fails: the database, and then its journal.
RECOVERY = "fail_over 0, a exit, " + "d rw, d query?, d close, " * 2 + "d rw, d query, d close, b rw, b query, b update, b close"
CASES = {
    "small_transaction": ("delete", f"a rw, a update, a begin, a patch, {RECOVERY}"),
    "persistent_journal": ("delete", f"a rw, a persist_journal, a update, a begin, a patch, {RECOVERY}"),
    "spilled_transaction": ("delete", f"a rw, a truncate_journal, a update, a small_cache, a begin, a grow, {RECOVERY}"),
    "idle_log": ("wal", f"a rw, a update, {RECOVERY}"),
    "spilled_log": ("wal", f"a rw, a update, a small_cache, a begin, a grow, {RECOVERY}"),
    "reader_of_log": ("wal", f"d rw, d update, d exit, a ro, a begin, a peek, {RECOVERY}"),
    "reader_of_rollback_journal": ("delete", "a ro, a begin, a peek, b rw, b patch!, b close, fail_over 0, a exit, b rw, b update, b close"),
}

run_scenario(lambda cluster: check_table(cluster, CASES))
