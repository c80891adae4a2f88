"""An SMB workstation copies a database while it has an older version open."""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_statement, open_database
from harness.files import read_file
from harness.processes import Program, call_as
from harness.smb2client import ACCESS_READ


def check_copy(cluster, names):
    path, writer = cluster.get_path(0, "parts.db"), Program(0)
    call_as(0, create_database, path)
    cluster.wait_committed()
    alice = cluster.connect_user(1, "alice")
    viewer = alice.open_file("parts.db", ACCESS_READ)
    viewer.read(0, 4096)
    writer.call(open_database, path)
    for statement in (UPDATE_ALL_ROWS, "pragma wal_checkpoint", UPDATE_ALL_ROWS):
        writer.call(execute_statement, statement)
    cluster.wait_committed()
    if IS_CONTROL:
        viewer.close()
    time.sleep(2)
    results = {name: capture_status(alice.read_file, name) for name in names}
    return [f"{name}: {result[:30]}" for name, result in results.items() if result != read_file(cluster.get_path(1, name))]
