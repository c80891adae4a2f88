"""A SQLite database with journal_mode = MEMORY and synchronous = OFF meets a quota, which the administrator then removes.

Its rollback has no fsync, so the failure of the save stays. Later commits succeed, and the close discards them with the earlier ones.
With --control the quota is not reached.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.connections import close_connection, run_statements


def check_rows(cluster):
    os.mkdir(cluster.get_path(0, "survey"))
    path = cluster.get_path(0, "survey/points.db")
    run_statements(path, "CREATE TABLE points(value)", "PRAGMA journal_mode = MEMORY", "PRAGMA synchronous = OFF")
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "survey", "9MB" if IS_CONTROL else "1MB")
    time.sleep(3)
    results = [run_statements(path, "INSERT INTO points VALUES(randomblob(300000))") for _ in range(4)]
    require_condition(IS_CONTROL or any(results), "the quota has refused nothing")
    cluster.run_in_office(0, "quota", "remove", "survey")
    time.sleep(3)
    results.append(run_statements(path, "INSERT INTO points VALUES(1)"))
    close_connection(path)
    time.sleep(1)
    cluster.wait_committed()
    rows = run_statements(path, "SELECT count(*) FROM points")
    close_connection(path)
    print(results)
    return [f"the row count is {rows}, expected {results.count([])}"] * (rows != [(results.count([]),)])


run_scenario(check_rows, "--rtt", "10ms")
