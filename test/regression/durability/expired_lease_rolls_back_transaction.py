"""SQLite commits a transaction by deleting its journal. If the hub has the database and the journal but not that deletion,
another office rolls the transaction back after the term, and no copy has it.

strace delays SQLite's unlink until the hub has both files and the link is cut. With --control the link stays up.
"""

import contextlib
import os
import sqlite3
import subprocess
import sys

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario

WRITER = "import sqlite3, sys; sqlite3.connect(sys.argv[1], isolation_level=None).execute('UPDATE loads SET value = 2')"
UNLINK_DELAY_SECONDS = 12


def read_value(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        return database.execute("SELECT value FROM loads").fetchone()[0]


def read_bytes(path):
    with open(path, "rb") as file:
        return file.read()


def check_transaction(cluster):
    path, remote_path = cluster.get_path(0, "loads.db"), cluster.get_path(1, "loads.db")
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("CREATE TABLE loads(value); INSERT INTO loads VALUES (1)")
    cluster.wait_committed()
    original = read_bytes(path)
    delay = f"inject=unlink,unlinkat:delay_enter={UNLINK_DELAY_SECONDS}s"
    with subprocess.Popen(["strace", "-o", os.devnull, "-e", delay, sys.executable, "-c", WRITER, path]) as writer:
        has_both_files = wait_until(lambda: os.path.exists(f"{remote_path}-journal") and read_bytes(remote_path) != original, UNLINK_DELAY_SECONDS - 3, 0.2)
        require_condition(has_both_files, "office1 has not received the database and its journal before the unlink")
        if not IS_CONTROL:
            cluster.cut_link(0)
    require_condition(writer.returncode == 0, "the transaction has failed")
    cluster.wait_for_regrant()
    print("office1 reads:", read_value(remote_path))
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    values = {name: read_value(cluster.get_path(1, name)) for name in os.listdir(cluster.get_path(1, ".")) if name.endswith(".db")}
    print("values:", values)
    return 2 not in values.values()


run_scenario(check_transaction, "--lease-term", "20s")
