"""The transactions of two users in one WAL database must commit soon, also while its log exceeds 8 MiB.

A round trip for each version would take 40 s. With --control the log stays small.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, close_database, create_database, execute_once, execute_statement, open_database
from harness.processes import Program

TRANSACTION_COUNT, TIMEOUT_SECONDS, FIRST_ROW_BYTES = 100, 25, 6000 if IS_CONTROL else 20_000_000


def check_commit(cluster):
    os.chmod(cluster.get_mount(0), 0o777)
    path = cluster.get_path(0, "parts.db")
    create_database(path)
    os.chmod(path, 0o666)
    cluster.wait_committed()
    programs = [Program(uid) for uid in (2000, 2001)]
    for program in programs:
        program.call(open_database, path)
        program.call(execute_statement, "pragma wal_autocheckpoint = 0")
    for index in range(TRANSACTION_COUNT):
        result = programs[index % len(programs)].call(execute_statement, f"insert into parts values (0, randomblob({6000 if index else FIRST_ROW_BYTES}))")
        require_condition(result == [], f"transaction {index} failed: {result}")
    if not cluster.try_wait_committed(TIMEOUT_SECONDS):
        return [f"the transactions have not committed within {TIMEOUT_SECONDS} s"]
    for program in programs:
        program.call(close_database)
    cluster.wait_committed()
    rows = execute_once(cluster.get_path(1, "parts.db"), "select count(*) from parts")
    return [] if rows == [(ROW_COUNT + TRANSACTION_COUNT,)] else [f"the row count in office1 is {rows}"]


run_scenario(check_commit, "--rtt", "400ms")
