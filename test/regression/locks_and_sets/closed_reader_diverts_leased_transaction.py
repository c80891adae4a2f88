"""A finished query in an office with a short outage sends a connected office's SQLite transactions to a visible conflict copy.

Bob runs one read-only query per database in office1, and his link is cut for a few seconds. Alice's office is always connected, and has
the databases' leases. She commits during his outage, reconnects just after it, and commits again. With --control Bob runs no query.
"""

import os
import sqlite3
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.processes import ALICE_UID, BOB_UID, Program, call_as

QUERY, DATABASE_COUNT, OUTAGE_SECONDS = "select max(revision) from parts", 30, 9


def sleep_until(instant):
    time.sleep(max(0.0, instant - time.monotonic()))


def query_read_only(path, start_time):
    sleep_until(start_time)
    connection = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
    connection.execute(QUERY).fetchall()
    connection.close()


def update_twice(path, *instants):
    results = []
    for start_time, end_time in zip(instants, instants[1:]):
        sleep_until(start_time)
        open_database(path)
        results.append(execute_statement(UPDATE_ALL_ROWS))
        sleep_until(end_time)
        close_database()
    return results


def check_transactions(cluster):
    paths, violations = [f"project{index}/parts.db" for index in range(DATABASE_COUNT)], []
    for path in paths:
        os.mkdir(directory := os.path.dirname(cluster.get_path(0, path)))
        os.chmod(directory, 0o777)
        call_as(ALICE_UID, create_database, cluster.get_path(0, path))
        os.chmod(cluster.get_path(0, path), 0o666)
    cluster.wait_committed()
    cluster.read_tree(1)
    writers, cut_time = [Program(ALICE_UID) for _ in paths], time.monotonic() + 7
    for index, (path, writer) in enumerate(zip(paths, writers)):
        if not IS_CONTROL:
            Program(BOB_UID).start_call(query_read_only, cluster.get_path(1, path), cut_time - 0.15 - 0.015 * index)
        writer.start_call(update_twice, cluster.get_path(0, path), cut_time + 5, cut_time + OUTAGE_SECONDS + 0.5, cut_time + OUTAGE_SECONDS + 4.5)
    sleep_until(cut_time)
    cluster.cut_link(1)
    sleep_until(cut_time + OUTAGE_SECONDS)
    cluster.heal_link(1)
    success_counts = [writer.finish_call().count([]) for writer in writers]
    require_condition(any(success_counts), "no update has succeeded")
    cluster.wait_committed()
    for path, success_count in zip(paths, success_counts):
        names = os.listdir(os.path.dirname(cluster.get_path(0, path)))
        if (rows := call_as(0, execute_once, cluster.get_path(0, path), QUERY)) != [(success_count,)]:
            violations.append(f"{path} has revision {rows} after {success_count} transactions; its directory has {names}")
    return violations


run_scenario(check_transactions)
