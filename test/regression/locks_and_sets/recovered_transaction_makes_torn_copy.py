"""A program exits in mid-transaction, and a colleague's connection rolls its journal back. That is no conflict, so it needs no copy.

The copy had half of the transaction, and could lack the journal that undoes it. With --control the program commits before it exits.
"""

import os
import sqlite3

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.databasesteps import QUERY
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def describe_copy(cluster, copy_path):
    """Returns the revisions of a copy, as SQLite shows them after it has applied the copy's journal."""
    local_path = cluster.work_directory / os.path.basename(copy_path)
    for suffix in ("", "-journal"):
        if os.path.exists(source := cluster.get_path(0, copy_path + suffix)):
            with open(source, "rb") as file:
                local_path.with_name(local_path.name + suffix).write_bytes(file.read())
    return f"{copy_path} has the revisions {sqlite3.connect(local_path).execute(QUERY).fetchall()}"


def check_recovery(cluster):
    os.chmod(cluster.get_path(0), 0o777)
    violations = []
    for journal_mode in ("delete", "truncate", "persist"):
        for office in (0, 1):
            name, pragma = f"{journal_mode}{office}.db", f"pragma journal_mode={journal_mode}"
            call_as(BOB_UID, create_database, cluster.get_path(office, name))
            os.chmod(cluster.get_path(office, name), 0o666)
            call_as(BOB_UID, execute_once, cluster.get_path(office, name), pragma, UPDATE_ALL_ROWS)
            cluster.wait_committed()
            alice = Program(ALICE_UID)
            alice.call(open_database, cluster.get_path(0, name))
            for statement in (pragma, "pragma cache_size=5", "begin", UPDATE_ALL_ROWS, "commit" if IS_CONTROL else "select 1"):
                alice.call(execute_statement, statement)
            alice.process.kill()
            alice.process.join()
            cluster.wait_committed()
            rows = call_as(BOB_UID, execute_once, cluster.get_path(office, name), pragma, UPDATE_ALL_ROWS, QUERY)
            violations += [f"{name} has the revisions {rows}"] * (rows != [(2 + IS_CONTROL, ROW_COUNT)])
    cluster.wait_committed()
    return violations + [describe_copy(cluster, conflict["copy_path"]) for conflict in cluster.list_conflicts() if conflict["copy_path"].endswith(".db")]


run_scenario(check_recovery)
