"""A colleague renames a file during a save, and the primary then fails. The first part of the save becomes the head.

With --control the rename precedes the open.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, run_script
from harness.cluster import start_cluster
from harness.files import write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as

OLD_CONTENT = b"A" * 100_000


def check_head():
    with start_cluster("--lease-term", "8s") as cluster:
        old_path, new_path = cluster.get_path(0, "plan.dwg"), cluster.get_path(0, "final.dwg")
        call_as(ALICE_UID, write_file, old_path, OLD_CONTENT)
        cluster.wait_committed()
        if IS_CONTROL:
            call_as(BOB_UID, os.rename, old_path, new_path)
        alice = Program(ALICE_UID)
        descriptor = alice.call(os.open, new_path if IS_CONTROL else old_path, os.O_RDWR)
        alice.call(os.pread, descriptor, len(OLD_CONTENT), 0)
        alice.call(os.pwrite, descriptor, b"B" * 40_000, 0)
        if not IS_CONTROL:
            print(f"rename_error={try_call_as(BOB_UID, os.rename, old_path, new_path)}")
        cluster.fail_over(0)
        require_condition(capture_error(alice.call, os.pwrite, descriptor, b"B" * 60_000, 40_000) != 60_000, "the write after the failover has succeeded")
        alice.exit()
        time.sleep(13)
        cluster.wait_committed()
        tree = cluster.read_tree(1)
        for path, content in tree.items():
            print(f"office1: {path} has {content.count(b'A')} old and {content.count(b'B')} new bytes")
        heads = [tree[name] for name in ("plan.dwg", "final.dwg") if name in tree]
        return heads != [OLD_CONTENT]


run_script(check_head)
