"""Alice and Bob use one SQLite database in WAL mode with synchronous = NORMAL. Bob is blocked between BEGIN and COMMIT.

His refused COMMIT returns the shared log to its last fsync. Alice's committed rows are gone, and she gets "database disk image is malformed".
The rows are also lost if he has no transaction and only closes. With --control nobody is blocked, and Bob rolls back.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.connections import close_connection, run_statements
from harness.processes import ALICE_UID, BOB_UID, Program, call_as

QUERY = "SELECT value FROM points"


def check_rows(cluster):
    os.umask(0)
    path = cluster.get_path(0, "points.db")
    os.close(os.open(path, os.O_CREAT, 0o666))
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    alice.call(run_statements, path, "PRAGMA journal_mode = WAL", "CREATE TABLE points(value)")
    for program, value in ((alice, "alice"), (bob, "bob")):
        program.call(run_statements, path, "PRAGMA synchronous = NORMAL", f"INSERT INTO points VALUES('{value}')")
    bob.call(run_statements, path, "BEGIN", "INSERT INTO points VALUES('refused')", *["ROLLBACK"] * IS_CONTROL)
    if not IS_CONTROL:
        cluster.run_in_office(0, "user", "block", BOB_UID)
    time.sleep(1)
    print("COMMIT:", bob.call(run_statements, path, "COMMIT"))
    results = {"Alice's connection": alice.call(run_statements, path, QUERY)}
    for program in (bob, alice):
        program.call(close_connection, path)
    time.sleep(1)
    cluster.wait_committed()
    results["the other office"] = call_as(0, run_statements, cluster.get_path(1, "points.db"), QUERY)
    print(os.listdir(cluster.get_mount(1)))
    return [f"{reader} gets {rows}" for reader, rows in results.items() if rows != [("alice",), ("bob",)]]


run_scenario(check_rows, "--rtt", "10ms")
