"""Alice and Bob use one SQLite database in WAL mode. Bob is blocked between BEGIN and COMMIT. Alice commits, and he is unblocked.

His next INSERT fails the shared log. Alice's later commits (synchronous = NORMAL) succeed, and are gone once both have closed.
With --control Bob is blocked between two transactions.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.connections import close_connection, run_statements
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def check_rows(cluster):
    os.umask(0)
    path = cluster.get_path(0, "points.db")
    os.close(os.open(path, os.O_CREAT, 0o666))
    alice, bob, committed = Program(ALICE_UID), Program(BOB_UID), []

    def insert_row(program, value):
        result = program.call(run_statements, path, f"INSERT INTO points VALUES('{value}')")
        print(value, result or "committed")
        committed.extend([] if result else [(value,)])

    alice.call(run_statements, path, "PRAGMA journal_mode = WAL", "CREATE TABLE points(value)", "PRAGMA synchronous = NORMAL")
    insert_row(bob, "bob1")
    bob.call(run_statements, path, "BEGIN", "INSERT INTO points VALUES('refused')", *["ROLLBACK"] * IS_CONTROL)
    cluster.run_in_office(0, "user", "block", BOB_UID)
    time.sleep(1)
    print("COMMIT:", bob.call(run_statements, path, "COMMIT"))
    insert_row(alice, "alice1")
    cluster.run_in_office(0, "user", "unblock", BOB_UID)
    time.sleep(1)
    for program, value in ((bob, "bob2"), (alice, "alice2"), (alice, "alice3")):
        insert_row(program, value)
    for program in (bob, alice):
        program.call(close_connection, path)
    time.sleep(1)
    cluster.wait_committed()
    rows = call_as(0, run_statements, cluster.get_path(1, "points.db"), "SELECT value FROM points")
    print(os.listdir(cluster.get_mount(1)))
    return [f"the database has {rows}, expected {committed}"] * (rows != committed)


run_scenario(check_rows, "--rtt", "10ms")
