"""`office close` refuses an office whose link failed while its filers ran (docs/operations.md, Close an office).

A drained office loses its link, a user saves a new file, the filers are stopped with SIGTERM, and the link returns.
With --control the link stays down.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import write_file


def check_closure(cluster):
    os.mkdir(cluster.get_mount(1) / "p")
    cluster.wait_committed()
    os.listdir(cluster.get_mount(1) / "p")
    cluster.run_in_office(1, "drain")
    time.sleep(11)  # the filers report an empty backlog
    cluster.cut_link(1)
    write_file(cluster.get_mount(1) / "p/new.dwg", b"acknowledged")
    cluster.terminate_filers(1)
    time.sleep(8)
    if not IS_CONTROL:
        cluster.run_dev("heal", "office1", "--no-wait")
    is_closed = any(cluster.try_on_hub("office", "close", "office1") for _ in range(3))  # "After an error, repeat the command."
    if is_closed and "new.dwg" not in cluster.read_tree(0, "p"):
        return ["office close succeeds without --force, and says to erase the only disks that have p/new.dwg"]
    return []


run_scenario(check_closure, *RECOVERY_FLAGS)
