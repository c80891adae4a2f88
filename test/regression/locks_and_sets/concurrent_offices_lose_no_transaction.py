"""Programs in two offices connect, update and query SQLite databases at random, through short outages.

Any call may be refused. A query must see one revision in all rows, no older than the updates that had returned before it began.
Each database must end with all committed updates, from both offices.
No transaction may make a conflict copy, not even a listed one.
"""

import contextlib
import random
import sqlite3
import time

from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, UPDATE_ALL_ROWS, create_database, execute_once
from harness.databasesteps import QUERY, REFUSALS
from harness.processes import Program, call_as

DURATION_SECONDS = 40
NAMES = [f"{journal_mode}{index}.db" for journal_mode in ("wal", "delete") for index in range(3)]


def run_client(path, seed):
    """Returns the end times of its updates, the start times and rows of its queries, and the unexpected errors."""
    generator, deadline, update_times, queries, errors = random.Random(seed), time.monotonic() + DURATION_SECONDS, [], [], []
    while time.monotonic() < deadline:
        mode = generator.choice(["ro", "rw"])
        try:
            with contextlib.closing(sqlite3.connect(f"file:{path}?mode={mode}", uri=True, isolation_level=None, timeout=0.3)) as database:
                for _ in range(generator.randint(1, 3)):
                    time.sleep(generator.choice([0, 0, 0.3]))
                    queries.append((time.monotonic(), database.execute(QUERY).fetchall()))
                    if mode == "rw":
                        database.execute(UPDATE_ALL_ROWS)
                        update_times.append(time.monotonic())
        except sqlite3.Error as error:
            errors += [str(error)] * (str(error) not in REFUSALS)
        time.sleep(generator.uniform(0, 3))
    return update_times, queries, errors


def check_databases(cluster):
    for name in NAMES:
        call_as(0, create_database, path := cluster.get_path(0, name))
        call_as(0, execute_once, path, f"pragma journal_mode={name[:-4]}")
    cluster.wait_committed()
    programs, violations, office_update_counts = {name: [Program(0) for _ in range(4)] for name in NAMES}, [], [0, 0]
    for name in NAMES:
        for index, program in enumerate(programs[name]):
            program.start_call(run_client, cluster.get_path(index % 2, name), f"{name}/{index}")
    for office in (0, 1):
        time.sleep(10)
        cluster.cut_link(office)
        time.sleep(6)
        cluster.heal_link(office)
    results = {name: [program.finish_call() for program in programs[name]] for name in NAMES}
    cluster.wait_committed()
    for name in NAMES:
        update_times = [instant for result in results[name] for instant in result[0]]
        for index, (own_update_times, queries, errors) in enumerate(results[name]):
            office_update_counts[index % 2] += len(own_update_times)
            violations += [f"{name}: {error}" for error in errors]
            for start_time, rows in queries:
                if (minimum := sum(instant < start_time for instant in update_times)) > rows[0][0] or rows[0][1] != ROW_COUNT:
                    violations.append(f"{name}: a query after {minimum} updates has returned {rows}")
        if (rows := call_as(0, execute_once, cluster.get_path(0, name), QUERY)) != [(len(update_times), ROW_COUNT)]:
            violations.append(f"{name} has {rows} after {len(update_times)} updates")
    print("updates by office:", office_update_counts)
    violations += [f"{conflict['cause']}: {conflict['copy_path']}" for conflict in cluster.list_conflicts()]
    return violations + ["an office has made no update"] * (0 in office_update_counts)


run_scenario(check_databases)
