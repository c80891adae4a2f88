"""A SQLite reader must not combine the version of a database that it has open with the write-ahead log of a later version.

The reader opens the database while another office has it. That office updates all rows and makes a checkpoint. A writer in either office
then changes one row. All rows have one revision in every transaction. With --control the reader opens the database after the checkpoint.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.processes import Program, call_as

QUERY, EXPECTED_ROWS = "select count(distinct revision) from parts", [(1,)]


def check_reader(cluster, writer_office):
    paths = [cluster.get_path(office, f"parts{writer_office}.db") for office in (0, 1)]
    call_as(0, create_database, paths[0])
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, paths[0])
    if not IS_CONTROL:
        reader.call(open_database, paths[1])
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    writer.call(close_database)
    cluster.wait_committed()
    if writer_office == 1 and not IS_CONTROL:  # The reader creates the log.
        require_condition(reader.call(execute_statement, QUERY) == EXPECTED_ROWS, "the query with an empty log has failed")
    writer.call(open_database, paths[writer_office])
    require_condition(writer.call(execute_statement, "update parts set padding = randomblob(1000) where rowid = 1") == [], "the update has failed")
    cluster.wait_committed()
    if IS_CONTROL:
        reader.call(open_database, paths[1])
    first_result = reader.call(execute_statement, QUERY)
    reader.call(close_database)
    reader.call(open_database, paths[1])
    second_result = reader.call(execute_statement, QUERY)
    print(f"writer in office{writer_office}: {first_result}; on a new connection: {second_result}")
    return first_result not in (EXPECTED_ROWS, "disk I/O error", "unable to open database file") or second_result != EXPECTED_ROWS


run_scenario(lambda cluster: [f"wrong result with a writer in office{office}" for office in (0, 1) if check_reader(cluster, office)])
