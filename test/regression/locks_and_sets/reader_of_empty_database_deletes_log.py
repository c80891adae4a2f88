"""A read-only query in another office must not delete the write-ahead log of a new SQLite database.

The reader connects while the database is still empty. The writer commits a row and exits without a checkpoint.
With --control the reader is in the writer's office.
"""

import os
import sqlite3

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, close_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY = "select revision from parts"


def open_read_only(path):
    CONNECTIONS.append(sqlite3.connect(f"file:{path}?mode=ro", uri=True))


def check_transactions(cluster):
    writer_path, reader_path = cluster.get_path(0, "parts.db"), cluster.get_path(0 if IS_CONTROL else 1, "parts.db")
    writer, reader = Program(0), Program(0)
    writer.call(open_database, writer_path)
    require_condition(wait_until(lambda: os.path.exists(reader_path), 20), "the reader's office has no database after 20 s")
    reader.call(open_read_only, reader_path)
    writer.call(execute_statement, "pragma journal_mode=wal")
    for statement in ("pragma synchronous=full", "create table parts(revision)", "insert into parts values (1)"):
        require_condition(writer.call(execute_statement, statement) == [], f"{statement!r} has failed")
    writer.exit()
    cluster.wait_committed()
    print("reader:", reader.call(execute_statement, QUERY))
    reader.call(close_database)
    cluster.wait_committed()
    print("files:", os.listdir(cluster.get_path(0)), "conflicts:", cluster.list_conflicts())
    result = call_as(0, execute_once, writer_path, QUERY)
    print("new connection in office0:", result)
    return result != [(1,)]


run_scenario(check_transactions)
