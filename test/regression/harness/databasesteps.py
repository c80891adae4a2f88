"""Runs a table of steps on SQLite connections in two offices, and compares each result with a model of one database.

Steps are separated by commas. "b2 query" uses connection 2 of process b, which is in office1 like c. Processes a and d are in office0.
A step that ends with "!" must be refused, and one with "?" may be. Any other must succeed. No query may return another row than the model's.
"""

import collections
import os
import sqlite3
import time

from harness.cluster import Cluster
from harness.databases import ROW_COUNT, UPDATE_ALL_ROWS, create_database, execute_once
from harness.processes import Program, call_as

QUERY = "select revision, count(*) from parts group by 1"
OFFICES = {"a": 0, "b": 1, "c": 1, "d": 0}
STATEMENTS = {
    "query": QUERY, "update": UPDATE_ALL_ROWS, "patch": "update parts set padding = randomblob(1000) where rowid = 1",
    "checkpoint": "pragma wal_checkpoint", "truncate": "pragma wal_checkpoint(truncate)", "mmap": "pragma mmap_size=10000000",
    "normal": "pragma synchronous=normal", "begin": "begin", "commit": "commit", "peek": "select revision from parts limit 1",
    "truncate_journal": "pragma journal_mode=truncate", "persist_journal": "pragma journal_mode=persist",
    "small_cache": "pragma cache_size=10", "grow": "update parts set padding = zeroblob(10000)",
}
REFUSALS = ("database is locked", "disk I/O error", "unable to open database file", "attempt to write a readonly database")
CONNECTIONS: dict[str, sqlite3.Connection] = {}


def execute_action(path: str, connection: str, action: str) -> list[tuple] | str:
    """Returns the rows, or the text of SQLite's error."""
    try:
        if action in ("ro", "rw"):
            CONNECTIONS[connection] = sqlite3.connect(f"file:{path}?mode={action}", uri=True, isolation_level=None, timeout=0.5)
        elif action == "close":
            CONNECTIONS.pop(connection).close()
        else:
            return CONNECTIONS[connection].execute(STATEMENTS[action]).fetchall()
        return []
    except sqlite3.Error as error:
        return str(error)


def run_cluster_step(cluster: Cluster, verb: str, argument: str = "") -> None:
    if verb == "wait_committed":
        cluster.wait_committed()
    elif verb == "sleep":
        time.sleep(float(argument))
    elif verb == "fail_over":
        cluster.restart_node(int(argument), cluster.fail_over_and_connect(int(argument)))
        cluster.wait_paired(int(argument))
    elif verb == "cut":
        cluster.cut_link(int(argument))
    else:
        cluster.heal_link(int(argument))
        cluster.wait_for_status(int(argument), "connected", True)


def check_steps(cluster: Cluster, name: str, journal_mode: str, steps: str) -> list[str]:
    """Returns the violations. At the end, both offices must have every committed transaction, and no visible copy."""
    os.mkdir(cluster.get_path(0, name))
    paths = [cluster.get_path(office, f"{name}/parts.db") for office in (0, 1)]
    call_as(0, create_database, paths[0])
    call_as(0, execute_once, paths[0], f"pragma journal_mode={journal_mode}")
    cluster.wait_committed()
    programs, revision, snapshots, violations = collections.defaultdict(lambda: Program(0)), 0, {}, []
    for step in map(str.strip, steps.split(",")):
        connection, *arguments = step.rstrip("!?").split()
        if connection in ("wait_committed", "sleep", "fail_over", "cut", "heal"):
            run_cluster_step(cluster, connection, *arguments)
            continue
        if (action := arguments[0]) == "exit":
            programs.pop(connection[0]).exit()
            continue
        result = programs[connection[0]].call(execute_action, paths[OFFICES[connection[0]]], connection, action)
        if action == "peek":
            snapshots[connection] = revision
        elif action == "commit":
            snapshots.pop(connection, None)
        expected_rows = {"query": [(snapshots.get(connection, revision), ROW_COUNT)], "peek": [(revision,)]}.get(action, result)
        if isinstance(result, str):
            is_correct = step[-1] in "!?" and result in REFUSALS
        else:
            is_correct, revision = step[-1] != "!" and result == expected_rows, revision + (action == "update")
        if not is_correct:
            violations.append(f"{name}: step {step!r} has returned {result} at revision {revision}")
    for program in programs.values():
        program.exit()
    for office, path in enumerate(paths):
        cluster.wait_committed()
        results = [call_as(0, execute_once, path, statement) for statement in (QUERY, "pragma integrity_check")]
        copy_names = [entry for entry in os.listdir(os.path.dirname(path)) if "(conflict" in entry]
        if results != [[(revision, ROW_COUNT)], [("ok",)]] or copy_names:
            violations.append(f"{name}: after {revision} updates, office{office} has {results} and the copies {copy_names}")
    return violations


def check_table(cluster: Cluster, cases: dict[str, tuple[str, str]]) -> list[str]:
    """cases has a journal mode and the steps by name."""
    return [violation for name, case in cases.items() for violation in check_steps(cluster, name, *case)]
