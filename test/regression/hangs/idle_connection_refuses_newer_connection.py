"""A new SQLite connection must be able to read while its process has an older one that has made no query.

The older one must then not combine its version of the database with the log. With --control the process has only the new connection.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.processes import Program, call_as

QUERY = "select revision, count(*) from parts group by 1"


def query_in_reverse_order():
    results = []
    for _ in range(len(CONNECTIONS)):
        CONNECTIONS.insert(0, CONNECTIONS.pop())
        results.append(execute_statement(QUERY))
    return results


def check_reader(cluster):
    writer_path, reader_path = (cluster.get_path(office, "parts.db") for office in (0, 1))
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, writer_path)
    if not IS_CONTROL:
        reader.call(open_database, reader_path)
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    writer.call(close_database)
    writer.call(open_database, writer_path)
    writer.call(execute_statement, "update parts set padding = randomblob(1000) where rowid = 1")
    cluster.wait_committed()
    reader.call(open_database, reader_path)
    results = reader.call(query_in_reverse_order)
    print(f"newest first: {results}")
    return results[0] != [(1, 60)] or results[-1] not in ([(0, 60)], [(1, 60)], "disk I/O error")


run_scenario(check_reader)
