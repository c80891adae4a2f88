"""After a failover, one refused write-open of a file set's member keeps the whole office on its branch for a further term.

With --control the user does not try to reopen the set during the outage.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import edit_file, read_file, save_through_descriptor, write_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program, call_as, try_call_as

NAMES = ("roads.shp", "roads.shx", "roads.dbf")


def check_reopen(cluster):
    paths = [cluster.get_path(0, name) for name in NAMES]
    for path in paths:
        call_as(0, write_file, path, b"base")
    cluster.wait_committed()
    alice = Program(ALICE_UID)
    descriptors = [alice.call(os.open, path, os.O_RDWR) for path in paths]
    cluster.cut_link(0)
    cluster.wait_for_regrant()
    for descriptor in descriptors:
        alice.call(save_through_descriptor, descriptor, b" alice")
    for name in NAMES:
        call_as(BOB_UID, edit_file, cluster.get_path(1, name), b" bob")
    cluster.run_dev("start", cluster.kill_primary(0), "--no-wait")
    cluster.wait_paired(0)
    cluster.wait_serving(0)
    alice.exit()
    if not IS_CONTROL:
        result = try_call_as(ALICE_UID, edit_file, paths[0], b"")
        require_condition(result == "EROFS", f"the write-open during the outage returned {result}")
    cluster.heal_link(0)
    cluster.wait_committed()
    time.sleep(10)
    results = {
        "Alice's write-open": try_call_as(ALICE_UID, edit_file, paths[0], b""),
        "a colleague's write-open": try_call_as(CAROL_UID, edit_file, paths[0], b""),
        "a colleague's read": try_call_as(CAROL_UID, read_file, paths[0]),
    }
    return [f"10 s after the link has returned, {call} gives {result}" for call, result in results.items() if result != b"base bob"]


run_scenario(check_reopen, "--lease-term", "30s")
