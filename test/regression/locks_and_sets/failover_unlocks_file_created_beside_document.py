"""A failover within 3 s of its creation unlocks an open file whose name looks temporary.

With --control its user has no other document open at the creation.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as

NAMES = ("20270109", "plan.dwg.log", "plan.dwg-notes.txt")


def create_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
    os.write(descriptor, b"work of alice")
    os.fsync(descriptor)


def probe_locks(cluster):
    return {name: try_call_as(BOB_UID, open_and_close, cluster.get_path(1, name)) for name in NAMES}


def check_locks(cluster):
    call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"base")
    cluster.wait_committed()
    alice = Program(ALICE_UID)
    if not IS_CONTROL:
        alice.call(os.open, cluster.get_path(0, "plan.dwg"), os.O_RDWR)
    for name in NAMES:
        alice.call(create_file, cluster.get_path(0, name))
    cluster.restart_node(0, cluster.fail_over(0))
    time.sleep(8)
    require_condition(all(name in cluster.read_tree(1) for name in NAMES), "the files are not committed")
    return [f"the write-open of {name} in office1 returned {result}" for name, result in probe_locks(cluster).items() if result != "EACCES"]


run_scenario(check_locks)
