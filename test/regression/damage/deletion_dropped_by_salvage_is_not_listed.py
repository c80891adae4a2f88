"""A cut-off office deletes a file. Its primary goes down, and the standby takes over with an empty disk. Another office changes that file, and the primary returns.

The acknowledged deletion must take effect, or be listed as a conflict. With --control the primary returns first, so nothing is salvaged.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import edit_file, write_file
from harness.takeover import start_filers_in_order

FIRST, SECOND = "office0-a", "office0-b"


def check_deletion(cluster):
    write_file(cluster.get_path(0, "notes.txt"), b"notes")
    cluster.wait_committed()
    cluster.cut_link(0)
    os.unlink(cluster.get_path(0, "notes.txt"))
    cluster.run_dev("kill", FIRST)
    cluster.run_dev("wipe", SECOND)
    cluster.wait_for_regrant()
    edit_file(cluster.get_path(1, "notes.txt"), b" changed")
    start_filers_in_order(cluster, (FIRST, SECOND) if IS_CONTROL else (SECOND, FIRST))
    cluster.wait_committed()
    return ["the deletion has no effect, and is not listed"] * ("notes.txt" in cluster.read_tree(1) and not cluster.list_conflicts())


run_scenario(check_deletion, *DISK_FAULT_FLAGS, "--lease-term", "20s")
