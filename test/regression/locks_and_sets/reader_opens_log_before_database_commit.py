"""A SQLite reader that connects just after another office's short connection must not combine the older database with a later log.

It creates the log before that office's checkpoint is committed. A writer in its own office then changes one row.
All rows have one revision in every transaction. With --control the reader connects after that commit.
"""

import sqlite3

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.files import read_file
from harness.processes import Program, call_as

QUERY = "select revision, count(*) from parts group by 1"


def query_read_only(path):
    CONNECTIONS.append(sqlite3.connect(f"file:{path}?mode=ro", uri=True))
    return execute_statement(QUERY)


def check_reader(cluster):
    paths, reader, writer = [cluster.get_path(office, "parts.db") for office in (0, 1)], Program(0), Program(0)
    call_as(0, create_database, paths[0])
    cluster.wait_committed()
    call_as(0, read_file, paths[1])
    call_as(0, execute_once, paths[0], UPDATE_ALL_ROWS)
    if IS_CONTROL:
        cluster.wait_committed()
    print("first query:", reader.call(query_read_only, paths[1]))
    cluster.wait_committed()
    writer.call(open_database, paths[1])
    require_condition(writer.call(execute_statement, "update parts set padding = randomblob(1000) where rowid = 1") == [], "the update has failed")
    result = reader.call(execute_statement, QUERY)
    print(f"second query: {result}")
    return result not in ([(0, 60)], [(1, 60)], "disk I/O error", "unable to open database file")


run_scenario(check_reader)
