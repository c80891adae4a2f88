"""A SQLite database in WAL mode must be readable during a large first transaction in another office.

SQLite has then synchronized only the header of the log. With --control the transaction has been committed.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as


def check_query(cluster):
    writer_path, reader_path, writer = cluster.get_path(0, "parts.db"), cluster.get_path(1, "parts.db"), Program(0)
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer.call(open_database, writer_path)
    for statement in ["pragma cache_size=10", "begin", "update parts set padding = zeroblob(10000)"] + ["commit"] * IS_CONTROL:
        writer.call(execute_statement, statement)
    require_condition(wait_until(lambda: os.path.exists(reader_path + "-wal"), 40), "office1 has no log")
    result = call_as(0, execute_once, reader_path, "select count(*) from parts")
    print(f"result: {result}")
    return result != [(ROW_COUNT,)]


run_scenario(check_query)
