"""A committed SQLite transaction in WAL mode on a Linux workstation must survive an earlier touch of the log's index on its filer.

That would break the SMB lease and change the modification time, so it may be refused. With --control there is no touch.
"""

import os

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import run_scenario
from harness.guestdatabase import DATABASE_PATH, check_transactions


def touch_index(cluster):
    if not IS_CONTROL:
        path = cluster.get_path(1, f"{DATABASE_PATH}-shm")
        print("write-open:", capture_errno(lambda: os.close(os.open(path, os.O_WRONLY))), "utime:", capture_errno(os.utime, path))


run_scenario(lambda cluster: check_transactions(cluster, lambda _: touch_index(cluster)), "--smb")
