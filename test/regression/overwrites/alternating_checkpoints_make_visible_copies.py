"""Two processes of one office that share a SQLite database in WAL mode must get no visible copy if they checkpoint in turn.

The writer has its pages cached, so it reads nothing of the other's version. With --control the writer makes all checkpoints.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.processes import Program, call_as


def check_copies(cluster):
    path, writer, other = cluster.get_path(0, "parts.db"), Program(0), Program(0)
    call_as(0, create_database, path)
    for program in (writer, other):
        program.call(open_database, path)
    for checkpointer in [writer if IS_CONTROL else other, writer] * 3:
        require_condition(writer.call(execute_statement, UPDATE_ALL_ROWS) == [], "the update has failed")
        checkpointer.call(execute_statement, "pragma wal_checkpoint")
    for program in (other, writer):
        program.call(close_database)
    cluster.wait_committed()
    return [f"visible copy: {name}" for name in os.listdir(cluster.get_path(0)) if "(conflict" in name]


run_scenario(check_copies)
