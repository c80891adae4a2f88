"""A SQLite connection from before another office's change is refused, also beside a newer one of its process, which works.

Such connections share their locks, the log's index and even descriptors.
"""

from harness.cluster import run_scenario
from harness.databasesteps import check_table

CHANGE = "a rw, a update, a close, a rw, a patch, a exit, wait_committed"
CASES = {
    "old_connection": ("wal", f"b ro, {CHANGE}, b query!, b close, b ro, b query"),
    "old_connection_with_rollback_journal": ("delete", f"b ro, b query, {CHANGE}, b query!, b close, b ro, b query"),
    "uncommitted_change": ("delete", "b ro, b query, a rw, a update, a close, b query!"),
    "change_of_log_only": ("wal", "b ro, a rw, a update, a exit, b query, c rw, c update, c checkpoint, b query"),
    "old_beside_new": ("wal", f"b1 ro, {CHANGE}, b2 rw, b1 query!, b2 query, b1 query!, b2 update, b2 query"),
    "old_beside_read_transaction": ("delete", f"b1 ro, b1 query, {CHANGE}, b2 ro, b2 begin, b2 peek, b1 query!, b2 query"),
    "reused_descriptor": ("wal", f"b1 ro, {CHANGE}, b2 rw, b2 query, b1 close, b3 ro?, b2 query, c ro, c query"),
    "reconnection": ("wal", f"b1 ro, {CHANGE}, b1 query!, b2 ro, b2 query, b2 close, b3 ro, b3 query"),
    "refused_then_mapped": ("wal", "a rw, a update, b1 rw, b1 query!, a close, wait_committed, b2 rw, b2 mmap, b2 begin, b2 peek, "
                                   "c rw, c update, c checkpoint, c query, b2 query, b2 commit, b2 query, b1 query!"),
}

run_scenario(lambda cluster: check_table(cluster, CASES))
