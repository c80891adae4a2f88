"""A SQLite read transaction with mmap_size must not see a checkpoint of its own office, also if its process has an older index open.

Another process reads the database after the checkpoint, so the kernel has its pages. With --control the process closes its first connection.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.files import read_file
from harness.processes import Program, call_as

FIRST_ROW_QUERY, QUERY = "select revision from parts limit 1", "select revision, count(*) from parts group by 1"


def begin_read(path):
    open_database(path)
    CONNECTIONS.reverse()
    execute_statement("pragma mmap_size=10000000")
    execute_statement("begin")
    return execute_statement(FIRST_ROW_QUERY)


def check_reader(cluster):
    paths = [cluster.get_path(office, "parts.db") for office in (0, 1)]
    call_as(0, create_database, paths[0])
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, paths[0])
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    cluster.wait_committed()
    reader.call(open_database, paths[1])
    require_condition(reader.call(execute_statement, FIRST_ROW_QUERY) == [(1,)], "the first connection's query has failed")
    writer.call(close_database)
    cluster.wait_committed()
    if IS_CONTROL:
        reader.call(close_database)
    require_condition(reader.call(begin_read, paths[1]) == [(1,)], "the second connection's query has failed")
    require_condition(call_as(0, execute_once, paths[1], UPDATE_ALL_ROWS, "pragma wal_checkpoint", QUERY) == [(2, 60)], "the update has failed")
    call_as(0, read_file, paths[1])
    try:
        result = reader.call(execute_statement, QUERY)
    except EOFError:
        return ["the reader has been killed by a failed page fault"]
    print(f"result: {result}")
    return result not in ([(1, 60)], "disk I/O error")


run_scenario(check_reader)
