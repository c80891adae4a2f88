"""An SMB workstation must be able to copy a database and its log while it has an older version, and the log's index, open.

With --control it does not open the index.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_statement, open_database
from harness.files import read_file
from harness.processes import Program, call_as
from harness.smb2client import ACCESS_READ


def check_copy(cluster):
    path, writer, reader = cluster.get_path(0, "parts.db"), Program(0), Program(0)
    call_as(0, create_database, path)
    cluster.wait_committed()
    alice = cluster.connect_user(1, "alice")
    alice.open_file("parts.db", ACCESS_READ).read(0, 4096)
    writer.call(open_database, path)
    for statement in (UPDATE_ALL_ROWS, "pragma wal_checkpoint", UPDATE_ALL_ROWS):
        writer.call(execute_statement, statement)
    cluster.wait_committed()
    reader.call(open_database, cluster.get_path(1, "parts.db"))
    reader.call(execute_statement, "select count(*) from parts")  # Creates the index in office1.
    time.sleep(2)
    if not IS_CONTROL:
        alice.open_file("parts.db-shm", ACCESS_READ)
    results = {name: capture_status(alice.read_file, name) for name in ("parts.db", "parts.db-wal")}
    return [f"{name}: {result[:30]}" for name, result in results.items() if result != read_file(cluster.get_path(1, name))]


run_scenario(check_copy, "--smb")
