"""A SQLite connection that has outlived another office's change must see a later transaction of its own office.

With --control the other office's changes precede the connection.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY = "select distinct revision from parts"


def check_reader(cluster):
    paths, writer, reader = [cluster.get_path(office, "parts.db") for office in (0, 1)], Program(0), Program(0)
    call_as(0, create_database, paths[0])
    writer.call(open_database, paths[0])
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    cluster.wait_committed()
    if IS_CONTROL:
        writer.call(close_database)
        cluster.wait_committed()
    reader.call(open_database, paths[1])
    print("first query:", reader.call(execute_statement, QUERY))
    if not IS_CONTROL:
        writer.call(execute_statement, UPDATE_ALL_ROWS)
        writer.call(close_database)
        cluster.wait_committed()
    expected = call_as(0, execute_once, paths[1], UPDATE_ALL_ROWS, QUERY)
    result = reader.call(execute_statement, QUERY)
    print(f"revisions after the update in office1: {result}, expected {expected}")
    return result != expected


run_scenario(check_reader)
