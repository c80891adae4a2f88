"""A SQLite database in WAL mode must be readable while a program in another office commits transactions without a pause.

The reader needs that office's log and index. With --control the writer pauses after its first transaction.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as


def update_until_stopped(stop_path):
    while not stop_path.exists() and not IS_CONTROL:
        execute_statement(UPDATE_ALL_ROWS)
        time.sleep(0.02)


def check_query(cluster):
    path, stop_path, writer = cluster.get_path(0, "parts.db"), cluster.work_directory / "stop", Program(0)
    call_as(0, create_database, path)
    cluster.wait_committed()
    writer.call(open_database, path)
    writer.call(execute_statement, "pragma wal_autocheckpoint=0")  # After a checkpoint the reader would need a new connection.
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    writer.start_call(update_until_stopped, stop_path)
    result = call_as(0, execute_once, cluster.get_path(1, "parts.db"), "select count(distinct revision), min(revision) > 0 from parts")
    stop_path.touch()
    writer.finish_call()
    print(f"result: {result}")
    return result != [(1, 1)]


run_scenario(check_query)
