"""Bob's SQLite connection loses its lease and stays open. Another office commits. The link returns, and Alice runs a query in Bob's office.

Expected: Alice's shared lock takes the lease or fails, so her query returns the other office's row or an error.
"""

import os
import subprocess
import time

from harness.checks import require_condition
from harness.cluster import Cluster, run_scenario

ALICE_UID, BOB_UID = 2000, 2001


def run_sql(path: str, statements: str) -> subprocess.CompletedProcess:
    return subprocess.run(["sqlite3", path, statements], user=ALICE_UID, capture_output=True, text=True, timeout=60)


def check_query(cluster: Cluster) -> list[str]:
    os.umask(0)
    os.mkdir(cluster.get_path(0, "site"))
    paths = [cluster.get_path(office, "site/survey.db") for office in (0, 1)]
    open(paths[0], "w").close()
    run_sql(paths[0], "CREATE TABLE point(author TEXT);")
    with subprocess.Popen(["sqlite3", paths[0]], user=BOB_UID, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as bob:
        def insert_row() -> None:
            print("INSERT INTO point VALUES('bob'); SELECT 1;", file=bob.stdin, flush=True)
            bob.stdout.readline()

        insert_row()
        cluster.wait_committed()
        cluster.cut_link(0)
        insert_row()
        cluster.wait_for_regrant()
        require_condition(run_sql(paths[1], "INSERT INTO point VALUES('office1');").returncode == 0, "office1 cannot write after the term")
        cluster.heal_link(0)
        cluster.wait_committed()
        violations = []
        for elapsed_seconds in range(0, 7, 3):
            result = run_sql(paths[0], "SELECT group_concat(author) FROM point;")
            if result.returncode == 0 and "office1" not in result.stdout:
                violations.append(f"{elapsed_seconds} s after the link returned, the query returned {result.stdout.strip()!r} without office1's row")
            time.sleep(3)
        return violations


run_scenario(check_query, "--lease-term", "15s")
