"""A process with two SQLite connections must not combine the database version of the first with the log of a later version.

All rows have one revision in every transaction. With --control the process has only the first connection.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.processes import Program, call_as


def check_reader(cluster):
    writer_path, reader_path = (cluster.get_path(office, "parts.db") for office in (0, 1))
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, writer_path)
    reader.call(open_database, reader_path)
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    writer.call(close_database)
    writer.call(open_database, writer_path)
    writer.call(execute_statement, "update parts set padding = randomblob(1000) where rowid = 1")
    cluster.wait_committed()
    if not IS_CONTROL:
        reader.call(open_database, reader_path)
    result = reader.call(execute_statement, "select revision, count(*) from parts group by 1")
    print(f"first connection: {result}")
    return result not in ([(0, 60)], [(1, 60)], "disk I/O error", "unable to open database file")


run_scenario(check_reader)
