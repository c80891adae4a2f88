"""In an outage, only the office with the lease uses a SQLite database. No query elsewhere diverts its transactions to a conflict copy."""

from harness.cluster import run_scenario
from harness.databasesteps import check_table

CUT_OFF_WRITER = "sleep 4, a rw, a update, a close, wait_committed, cut 0, sleep 5, b ro, b query!, b close, a rw, a update, d ro, d query, heal 0, a update"
CASES = {
    "cut_off_writer": ("wal", CUT_OFF_WRITER),
    "cut_off_writer_with_rollback_journal": ("delete", CUT_OFF_WRITER),
    "cut_off_reader": ("wal", "b ro, b query, cut 1, sleep 5, a rw, a update!, a close, b query, heal 1, b close, a rw, a update"),
    "finished_query": ("wal", "b ro, b query, b close, a rw, a update, cut 1, sleep 5, b ro, b query!, b close, a update, heal 1, a update"),
    "refused_query": ("delete", "a rw, a update, b ro, b query!, b exit, cut 0, a update, sleep 5, a update, sleep 5, a update, heal 0"),
}

run_scenario(lambda cluster: check_table(cluster, CASES))
