"""Two failovers unlock a closed document whose owner file is open, and another office can open it for writing.

With --control there is one failover.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as


def begin_edit(path, owner_path):
    descriptor = os.open(path, os.O_RDWR)
    os.read(descriptor, 4096)
    owner_descriptor = os.open(owner_path, os.O_RDWR | os.O_CREAT, 0o666)
    os.write(owner_descriptor, b"alice")
    os.fsync(owner_descriptor)
    os.close(descriptor)


def check_lock(cluster):
    call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"base")
    cluster.wait_committed()
    alice = Program(ALICE_UID)
    alice.call(begin_edit, cluster.get_path(0, "plan.dwg"), cluster.get_path(0, "plan.dwl"))
    time.sleep(3)
    result = try_call_as(BOB_UID, open_and_close, cluster.get_path(1, "plan.dwg"))
    require_condition(result == "EACCES", f"the write-open before any failover returned {result}")
    for failover_count in range(1, 2 if IS_CONTROL else 3):
        cluster.restart_node(0, cluster.fail_over(0))
        time.sleep(8)
        result = try_call_as(BOB_UID, open_and_close, cluster.get_path(1, "plan.dwg"))
        print(f"write-open in office1 after {failover_count} failovers: {result}")
    return result != "EACCES"


run_scenario(check_lock)
