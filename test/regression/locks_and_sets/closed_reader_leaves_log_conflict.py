"""A finished query in an office with a short outage must not cause a conflict for a connected office's SQLite transactions.

Office1 is cut off before it has published the reader's empty log. The writer in office0 has the database's lease, and commits
during the outage and after it. With --control no query runs.
"""

import sqlite3

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY = "select distinct revision from parts"


def query_read_only(path):
    connection = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
    connection.execute(QUERY).fetchall()
    connection.close()


def check_transactions(cluster):
    writer_path, reader_path = (cluster.get_path(office, "parts.db") for office in (0, 1))
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer = Program(0)
    if not IS_CONTROL:
        call_as(0, query_read_only, reader_path)
    cluster.cut_link(1)
    writer.call(open_database, writer_path)
    require_condition((result := writer.call(execute_statement, UPDATE_ALL_ROWS)) == [], f"the first update has returned {result}")
    cluster.heal_link(1)
    cluster.wait_committed()
    require_condition((result := writer.call(execute_statement, UPDATE_ALL_ROWS)) == [], f"the second update has returned {result}")
    cluster.wait_committed()
    rows, conflicts = call_as(0, execute_once, reader_path, QUERY), cluster.list_conflicts()
    print(f"revisions in office1: {rows}; conflict count: {len(conflicts)}")
    return rows != [(2,)] or bool(conflicts)


run_scenario(check_transactions)
