"""A SQLite connection that reuses a descriptor of an older database version must not combine it with a later log.

SQLite retains the descriptor of a closed connection while another has a lock. The process opens two connections after another office's
checkpoint, and only the second opens the database. With --control it has closed all connections before.
"""

import sqlite3

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.processes import Program, call_as

QUERY, UPDATE_ONE_ROW = "select revision, count(*) from parts group by 1", "update parts set padding = randomblob(1000) where rowid = 1"


def query_first_connection(path, *modes):
    CONNECTIONS[:0] = [sqlite3.connect(f"file:{path}?mode={mode}", uri=True) for mode in modes]
    return execute_statement(QUERY)


def check_reader(cluster):
    writer_path, reader_path = (cluster.get_path(office, "parts.db") for office in (0, 1))
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, writer_path)
    writer.call(execute_statement, UPDATE_ONE_ROW)
    cluster.wait_committed()
    for _ in range(2):
        require_condition(reader.call(query_first_connection, reader_path, "ro") == [(0, 60)], "a query before the checkpoint has failed")
    for _ in range(2 if IS_CONTROL else 1):
        reader.call(close_database)
    for statement in (UPDATE_ALL_ROWS, "pragma wal_checkpoint(truncate)", UPDATE_ONE_ROW):
        writer.call(execute_statement, statement)
    cluster.wait_committed()
    result = reader.call(query_first_connection, reader_path, "ro", "rw")
    print(f"result: {result}")
    return result not in ([(0, 60)], [(1, 60)], "disk I/O error")


run_scenario(check_reader)
