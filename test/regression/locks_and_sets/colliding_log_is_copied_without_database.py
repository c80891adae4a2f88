"""Transactions in a log that collides with a cut-off reader's must be in the database, or in a copy that opens.

A reader in office1 creates the log just before its link is cut. office0, which is connected and has the database's lease, commits
transactions and exits without a checkpoint. With --control the reader closes before the cut. With --two-writers two processes alternate.
"""

import os
import shutil
import sqlite3
import sys

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import CONNECTIONS, UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.processes import Program, call_as

QUERY, TRANSACTION_COUNT = "select max(revision) from parts", 20


def open_read_only(path):
    CONNECTIONS.append(sqlite3.connect(f"file:{path}?mode=ro", uri=True))
    return execute_statement(QUERY)


def check_transactions(cluster):
    os.mkdir(cluster.get_path(0, "project"))
    writer_path, reader_path = (cluster.get_path(office, "project/parts.db") for office in (0, 1))
    call_as(0, create_database, writer_path)
    cluster.wait_committed()
    writers, reader = [Program(0) for _ in range(2 if "--two-writers" in sys.argv else 1)], Program(0)
    require_condition(reader.call(open_read_only, reader_path) == [(0,)], "the query has failed")
    if IS_CONTROL:
        reader.call(close_database)
    cluster.cut_link(1)
    for writer in writers:
        writer.call(open_database, writer_path)
    for index in range(TRANSACTION_COUNT):
        require_condition(writers[index % len(writers)].call(execute_statement, UPDATE_ALL_ROWS) == [], "an update has failed")
    cluster.heal_link(1)
    cluster.wait_for_status(1, "connected", True)
    cluster.wait_committed()
    for writer in writers:
        writer.exit()
    reader.exit()
    cluster.wait_committed()
    local_directory = shutil.copytree(cluster.get_path(0, "project"), cluster.work_directory / "project")
    names = sorted(os.listdir(local_directory))
    results = {name: execute_once(local_directory / name, QUERY) for name in names if name.endswith(".db")}
    print(f"{len(names)} files: {names}\nresults: {results}")
    return [(TRANSACTION_COUNT,)] not in results.values()


run_scenario(check_transactions)
