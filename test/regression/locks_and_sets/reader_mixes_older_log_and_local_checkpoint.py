"""A SQLite reader must not combine an older version of the log with a database that its own office has since checkpointed.

The reader in office1 has office0's log open. The writer there commits again and exits without a checkpoint. A writer in office1 then
updates all rows, which have one revision in every transaction. With --control the first writer does not commit again.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY, UPDATE_ONE_ROW = "select revision, count(*) from parts group by 1", "update parts set padding = randomblob(1000) where rowid = 1"


def check_reader(cluster):
    paths = [cluster.get_path(office, "parts.db") for office in (0, 1)]
    call_as(0, create_database, paths[0])
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, paths[0])
    writer.call(execute_statement, UPDATE_ONE_ROW)
    cluster.wait_committed()
    reader.call(open_database, paths[1])
    require_condition(reader.call(execute_statement, "select revision from parts limit 1") == [(0,)], "the first query has failed")
    if not IS_CONTROL:
        writer.call(execute_statement, UPDATE_ONE_ROW)
    writer.exit()
    cluster.wait_committed()
    require_condition(call_as(0, execute_once, paths[1], UPDATE_ALL_ROWS, "pragma wal_checkpoint", QUERY) == [(1, 60)], "the update has failed")
    result = reader.call(execute_statement, QUERY)
    print(f"result: {result}")
    return result not in ([(0, 60)], [(1, 60)], "disk I/O error", "unable to open database file")


run_scenario(check_reader)
