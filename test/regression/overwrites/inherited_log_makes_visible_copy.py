"""Two offices that use a SQLite database in WAL mode in turn must get no visible copy, also if a read-only connection closes last.

That connection cannot remove the log, so the next office inherits one that has been checkpointed. With --control the writer closes last.
"""

import os
import sqlite3

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement
from harness.processes import Program, call_as


def start_connection(path, mode, statement):
    CONNECTIONS.append(sqlite3.connect(f"file:{path}?mode={mode}", uri=True, isolation_level=None))
    return execute_statement(statement)


def run_turn(cluster, office, reader_mode, is_writer_last):
    path, reader, writer = cluster.get_path(office, "parts.db"), Program(0), Program(0)
    reader.call(start_connection, path, reader_mode, "select revision from parts limit 1")
    require_condition(writer.call(start_connection, path, "rw", UPDATE_ALL_ROWS) == [], f"the update in office{office} has failed")
    if reader_mode == "ro":
        writer.call(execute_statement, "pragma wal_checkpoint")
    for program in (reader, writer) if is_writer_last else (writer, reader):
        program.call(close_database)
        program.exit()
    cluster.wait_committed()


def check_turns(cluster):
    call_as(0, create_database, cluster.get_path(1, "parts.db"))
    cluster.wait_committed()
    call_as(0, execute_once, cluster.get_path(0, "parts.db"), UPDATE_ALL_ROWS)
    cluster.wait_committed()
    run_turn(cluster, 1, "ro", IS_CONTROL)
    run_turn(cluster, 0, "rw", False)
    print(call_as(0, execute_once, cluster.get_path(0, "parts.db"), "select revision, count(*) from parts group by 1"))
    return [f"visible copy: {name}" for name in os.listdir(cluster.get_path(0)) if "(conflict" in name]


run_scenario(check_turns)
