"""Alice and Bob insert one row each into a SQLite database in WAL mode, and close it. A revert of Bob's changes also removes Alice's row.

It lists nothing. They use `synchronous=NORMAL`, the usual setting in WAL mode. With --control Alice closes before Bob inserts.
"""

import sqlite3
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.reverts import mark_start_time, revert_changes

connections = []


def open_database(path):
    connections.append(sqlite3.connect(path, isolation_level=None))
    connections[-1].executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL; CREATE TABLE IF NOT EXISTS readings(author)")


def run_statement(statement):
    return connections[-1].execute(statement).fetchall()


def close_database():
    connections.pop().close()


def check_revert(cluster):
    path = cluster.get_mount(0) / "site.db"
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    alice.call(open_database, path)
    alice.call(close_database)
    path.chmod(0o666)
    start_time = mark_start_time(cluster)
    alice.call(open_database, path)
    alice.call(run_statement, "INSERT INTO readings VALUES('alice')")
    time.sleep(5)
    if IS_CONTROL:
        alice.call(close_database)
    bob.call(open_database, path)
    bob.call(run_statement, "INSERT INTO readings VALUES('bob')")
    if not IS_CONTROL:
        alice.call(close_database)
    bob.call(close_database)
    cluster.wait_committed()
    print(cluster.run_in_office(0, "activity", "/", "--since", start_time).stdout)
    revert_changes(cluster, "/", start_time)
    alice.call(open_database, path)
    print("rows:", rows := alice.call(run_statement, "SELECT author FROM readings"))
    return ["Alice's committed row is gone"] * (("alice",) not in rows)


run_scenario(check_revert)
