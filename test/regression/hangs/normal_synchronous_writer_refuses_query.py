"""A SQLite database in WAL mode must be readable while an idle program in another office has it open with synchronous=NORMAL.

That program has committed one small transaction. With --control it uses synchronous=FULL.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as


def check_query(cluster):
    writer_path, reader_path, writer = cluster.get_path(0, "parts.db"), cluster.get_path(1, "parts.db"), Program(0)
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writer.call(open_database, writer_path)
    for statement in (f"pragma synchronous={'full' if IS_CONTROL else 'normal'}", "update parts set revision = 1 where rowid = 1"):
        require_condition(writer.call(execute_statement, statement) == [], f"{statement!r} has failed")
    results = []
    for _ in range(2):
        start_time = time.monotonic()
        results.append(call_as(0, execute_once, reader_path, "select count(*) from parts"))
        sizes = {name: os.path.getsize(cluster.get_path(1, name)) for name in os.listdir(cluster.get_path(1))}
        print(f"{results[-1]} after {time.monotonic() - start_time:.1f} s; {sizes}")
    return results[-1] != [(ROW_COUNT,)]


run_scenario(check_query)
