"""Offices that update a SQLite database in turn get no visible copy, even if a transaction restores the values from before the last one.

One process in each office runs all of its turns, so it knows the earlier version. With --control each turn writes a new value.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import create_database, execute_once
from harness.processes import Program, call_as


def check_turns(cluster):
    programs, violations = [Program(0), Program(0)], []
    for journal_mode in ("delete", "truncate", "wal"):
        os.mkdir(cluster.get_path(0, journal_mode))
        paths = [cluster.get_path(office, f"{journal_mode}/parts.db") for office in (0, 1)]
        call_as(0, create_database, paths[0])
        for turn, state in enumerate(["open", "closed", "open", "closed", "open"]):
            cluster.wait_committed()
            update = f"update parts set revision = '{state}{turn if IS_CONTROL else ''}'"
            result = programs[turn % 2].call(execute_once, paths[turn % 2], f"pragma journal_mode={journal_mode}", update)
            require_condition(result == [], f"{update!r} has returned {result}")
        cluster.wait_committed()
        violations += [f"visible copy: {conflict['copy_path']}" for conflict in cluster.list_conflicts(journal_mode) if not conflict["listed"]]
    return violations


run_scenario(check_turns)
