"""A new SQLite connection must be able to read after another office's checkpoint, also while its process has an older connection.

SQLite keeps the descriptor of a closed connection while another has a lock, and reuses it. With --control the process closes both.
"""

import sqlite3

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.processes import Program, call_as

QUERY, UPDATE_ONE_ROW = "select revision, count(*) from parts group by 1", "update parts set padding = randomblob(1000) where rowid = 1"


def query_new_connection(path, keeps_connection=False):
    CONNECTIONS.insert(0, sqlite3.connect(f"file:{path}?mode=ro", uri=True))
    result = execute_statement(QUERY)
    if not keeps_connection:
        CONNECTIONS.pop(0).close()
    return result


def check_reader(cluster):
    writer_path, reader_path = (cluster.get_path(office, "parts.db") for office in (0, 1))
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, writer_path)
    writer.call(execute_statement, UPDATE_ONE_ROW)
    cluster.wait_committed()
    for keeps_connection in (True, False):
        require_condition(reader.call(query_new_connection, reader_path, keeps_connection) == [(0, 60)], "a query before the checkpoint has failed")
    for statement in (UPDATE_ALL_ROWS, "pragma wal_checkpoint(truncate)", UPDATE_ONE_ROW):
        writer.call(execute_statement, statement)
    cluster.wait_committed()
    if IS_CONTROL:
        reader.call(close_database)
    results = [reader.call(query_new_connection, reader_path) for _ in range(3)]
    print(f"new connections: {results}")
    return results[-1] != [(1, 60)]


run_scenario(check_reader)
