"""Two users of one office have a database open when both filers fail. The lease expires, and another office commits a transaction.

Once the office is back, a new connection must see that transaction (P3), although the other user has not connected again.
Trigger: the second user's lost connection. With --control there is only one.
"""

import os
import subprocess

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario

JOURNAL_MODES = ("wal", "truncate", "delete")
UIDS = (2000,) if IS_CONTROL else (2001, 2000)


def start_sqlite(path, uid):
    return subprocess.Popen(["sqlite3", "-batch", "-init", os.devnull, path], user=uid, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            stderr=subprocess.DEVNULL, text=True)


def query_once(path, statements):
    return start_sqlite(path, 2000).communicate(statements)[0].strip()


def check_databases(cluster):
    os.umask(0)
    os.mkdir(cluster.get_path(0, "d"))
    connections = []
    for mode in JOURNAL_MODES:
        path = cluster.get_path(0, f"d/{mode}.db")
        os.close(os.open(path, os.O_CREAT, 0o666))
        query_once(path, f"pragma journal_mode={mode}; create table part(revision); insert into part values(0);")
        for uid in UIDS:
            connections.append(start_sqlite(path, uid))
            print(f"pragma journal_mode={mode}; update part set revision = 1 returning 'done';", file=connections[-1].stdin, flush=True)
            require_condition([connections[-1].stdout.readline() for _ in range(2)] == [f"{mode}\n", "done\n"], f"uid {uid} cannot change {path}")
    cluster.wait_committed()
    filers = [cluster.get_office_status(0)[role] for role in ("primary", "standby")]
    for filer in filers:
        cluster.run_dev("kill", filer)
    for connection in connections:
        connection.kill()
    for mode in JOURNAL_MODES:
        path = cluster.get_path(1, f"d/{mode}.db")
        require_condition(wait_until(lambda: query_once(path, "update part set revision = 2; select revision from part;") == "2", 60, 0.5), f"{path} stays locked")
    cluster.wait_committed()
    for filer in filers:
        cluster.run_dev("start", filer, "--no-wait")
    cluster.wait_paired(0)
    cluster.wait_for_status(0, "connected", True)
    revisions = {mode: [query_once(cluster.get_path(0, f"d/{mode}.db"), "select revision from part;") for _ in range(2)] for mode in JOURNAL_MODES}
    print(revisions)
    return [f"new connections to {mode}.db read the revisions {read}, and the latest is 2" for mode, read in revisions.items() if "1" in read]


run_scenario(check_databases, "--lease-term", "8s")
