"""A read transaction must see one version of a SQLite database, also if its process has an older connection.

The older connection dates from before another office's change. A writer in the reader's office checkpoints during the transaction.
With --control the process closes the older connection first.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY = "select revision, count(*) from parts group by 1"


def open_first_connection(path):
    """Opens a connection that execute_statement uses from now on."""
    open_database(path)
    CONNECTIONS.insert(0, CONNECTIONS.pop())


def check_reader(cluster):
    remote_path, local_path = (cluster.get_path(office, "parts.db") for office in (0, 1))
    call_as(0, create_database, remote_path)
    remote_writer, reader = Program(0), Program(0)
    remote_writer.call(open_database, remote_path)
    remote_writer.call(execute_statement, UPDATE_ALL_ROWS)
    time.sleep(4)
    cluster.wait_committed()
    reader.call(open_database, local_path)
    require_condition(reader.call(execute_statement, QUERY) == [(1, 60)], "the older connection has not read revision 1")
    remote_writer.call(execute_statement, UPDATE_ALL_ROWS)
    remote_writer.call(close_database)
    cluster.wait_committed()
    if IS_CONTROL:
        reader.call(close_database)
    reader.call(open_first_connection, local_path)
    reader.call(execute_statement, "begin")
    reader.call(execute_statement, "select revision from parts where rowid = 1")
    require_condition(call_as(0, execute_once, local_path, UPDATE_ALL_ROWS, "pragma wal_checkpoint", QUERY) == [(3, 60)], "the local update has failed")
    rows = reader.call(execute_statement, QUERY)
    print(f"(revision, row count): {rows}")
    return rows not in ([(2, 60)], "disk I/O error")


run_scenario(check_reader)
