"""One office at a time uses a SQLite database. The others are refused meanwhile, and then see every committed transaction."""

from harness.cluster import run_scenario
from harness.databasesteps import check_table

TURNS = "a rw, a update, a close, b rw, b query, b update, b close, wait_committed, a ro, a query, a close, b rw, b update, b exit, a rw, a query, a update"
CASES = {
    "turns_with_log": ("wal", TURNS),
    "turns_with_rollback_journal": ("delete", TURNS),
    "turns_with_truncated_journal": ("delete", "a rw, a truncate_journal, a update, a close, b rw, b query, b truncate_journal, b update"),
    "idle_writer": ("wal", "a rw, a normal, a update, b rw, b query!, b close, b ro, b query!, b close, a update, a close, b rw, b query"),
    "large_transaction": ("wal", "a rw, a small_cache, a begin, a grow, b ro, b query!, b close, a commit, a update, a close, b rw, b query"),
    "connected_reader": ("wal", "b ro, b query, a rw, a update!, a close, c rw, c update, b query, c close, b close, a rw, a update"),
    "read_transaction": ("delete", "b ro, b begin, b peek, a rw, a update!, a close, b query, b commit, a rw, a update"),
    "local_checkpoint": ("wal", "a rw, a update, a exit, wait_committed, b ro, b begin, b peek, "
                                "c rw, c update, c checkpoint, c query, b query, b commit, b query"),
    "local_restart_of_log": ("wal", "a rw, a update, a checkpoint, a exit, wait_committed, b ro, b query, c rw, c truncate, c patch, c update, b query"),
    "reader_after_short_connection": ("wal", "b ro, b query, b close, a rw, a update, a close, b ro, b query?, c rw, c patch, b query?, c query"),
}

run_scenario(lambda cluster: check_table(cluster, CASES))
