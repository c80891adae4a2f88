"""A SQLite reader must not combine an older version of the database with a log that its own office has since restarted.

The reader in office1 has office0's log open. The writer there makes a checkpoint, which leaves the log as it is, and exits. A writer in
office1 then restarts the log. All rows have one revision in every transaction. With --control the reader connects after the checkpoint.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY, UPDATE_ONE_ROW = "select revision, count(*) from parts group by 1", "update parts set padding = randomblob(1000) where rowid = 1"


def connect_reader(reader, path):
    reader.call(open_database, path)
    require_condition(reader.call(execute_statement, "select revision from parts limit 1") == [(1,)], "the first query has failed")


def check_reader(cluster):
    paths = [cluster.get_path(office, "parts.db") for office in (0, 1)]
    call_as(0, create_database, paths[0])
    cluster.wait_committed()
    writer, reader = Program(0), Program(0)
    writer.call(open_database, paths[0])
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    cluster.wait_committed()
    if not IS_CONTROL:
        connect_reader(reader, paths[1])
    writer.call(execute_statement, "pragma wal_checkpoint")
    writer.exit()
    cluster.wait_committed()
    if IS_CONTROL:
        connect_reader(reader, paths[1])
    local_result = call_as(0, execute_once, paths[1], "pragma wal_checkpoint(truncate)", UPDATE_ONE_ROW, QUERY)
    require_condition(local_result == [(1, 60)], f"the update has failed: {local_result}")
    result = reader.call(execute_statement, QUERY)
    print(f"result: {result}")
    return result not in ([(1, 60)], "disk I/O error")


run_scenario(check_reader)
