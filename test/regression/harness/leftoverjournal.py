"""Alice's and Bob's transactions in one SQLite database, on both sides of an expired lease."""

import contextlib
import sqlite3
import subprocess
import sys
import time

USES_WAL = "--wal" in sys.argv
SCHEMA = ("CREATE TABLE points (author)", "CREATE TABLE tiles (data)", "INSERT INTO tiles VALUES " + ", ".join(["(zeroblob(3000))"] * 40))
EDITOR = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.execute("SELECT * FROM points").fetchall()
print(flush=True)
input()
database.execute("INSERT INTO points VALUES ('alice')")
if database.execute("PRAGMA journal_mode").fetchone() != ("wal",):
    database.executescript("PRAGMA cache_size = 5; BEGIN; INSERT INTO points VALUES ('uncommitted'); UPDATE tiles SET data = randomblob(3000);")
os._exit(0)  # The journal or the write-ahead log stays.
"""


def run_statements(path, *statements):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        return [row[0] for statement in statements for row in database.execute(statement)]


def check_transactions(cluster, name):
    run_statements(cluster.get_path(0, name), f"PRAGMA journal_mode = {'WAL' if USES_WAL else 'DELETE'}", *SCHEMA)
    editor = subprocess.Popen([sys.executable, "-c", EDITOR, cluster.get_path(0, name)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    editor.stdout.readline()
    cluster.wait_committed()
    cluster.cut_link(0)
    editor.communicate(b"\n")
    cluster.wait_for_regrant()
    run_statements(cluster.get_path(1, name), "INSERT INTO points VALUES ('bob')")
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    time.sleep(2)
    paths = sorted(cluster.get_mount(1).iterdir())
    print("names:", [path.name for path in paths])
    print("conflicts:", [conflict["copy_path"] for conflict in cluster.list_conflicts()])
    rows = {path.name: run_statements(path, "SELECT author FROM points") for path in paths if not path.name.endswith(("-wal", "-shm", "-journal"))}
    print("rows:", rows)
    authors = sum(rows.values(), [])
    violations = [f"no database has the committed row {author!r}" for author in ("alice", "bob") if author not in authors]
    return violations + ["a database has an uncommitted row"] * ("uncommitted" in authors)
