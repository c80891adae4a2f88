"""An SMB open that waits for another office's upload cancels the share mode and byte-range lock of a reader in its own office.

With --control the open follows the commit.
"""

import os

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.files import MIB, write_file
from harness.processes import call_as
from harness.smb import CAROL, SMB_FLAGS
from harness.smb2client import ACCESS_READ, SHARE_READ

VIEWER_OFFSET = 0x7FFFFF00  # A lock of any other range would refuse the saves of office1.


def check_share_mode(cluster):
    alice, bob, carol = (cluster.connect_user(0, user) for user in ("alice", "bob", CAROL))
    alice.write_file("plan.dwg", b"version 1")
    cluster.wait_committed()
    alice.open_file("plan.dwg", ACCESS_READ, SHARE_READ).lock_range(VIEWER_OFFSET, 8)
    call_as(0, write_file, cluster.get_path(1, "plan.dwg"), b"version 2")
    cluster.wait_committed()
    print("Carol's write-open after the first save:", capture_status(carol.open_file, "plan.dwg"))
    call_as(0, write_file, cluster.get_path(1, "plan.dwg"), os.urandom(16 * MIB))
    if IS_CONTROL:
        cluster.wait_committed()
    if (file := capture_status(bob.open_file, "plan.dwg")) == "SHARING_VIOLATION":
        return []
    return [f"Bob's write-open succeeds although Alice denies writing; his lock of her range is {capture_status(file.lock_range, VIEWER_OFFSET, 8) or 'granted'}"]


run_scenario(check_share_mode, *SMB_FLAGS)
