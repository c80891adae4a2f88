"""A save that both filers have becomes a conflict copy after their pair was split during an outage.

The file stays open, so only the standby publishes the save, when it starts to serve reads. With --control the LAN stays up.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program


def save_through_duplicate(path):
    os.write(descriptor := os.open(path, os.O_WRONLY), b"new")
    os.close(os.dup(descriptor))


def check_copies(cluster):
    editor, standby = Program(0), cluster.get_office_status(0)["standby"]
    editor.call(write_file, path := cluster.get_path(0, "plan.dwg"), b"old")
    cluster.wait_committed()
    cluster.cut_link(0)
    editor.call(save_through_duplicate, path)
    if not IS_CONTROL:
        cluster.run_dev("cut", "office0", "--path", "lan")
        require_condition(wait_until(lambda: "msg=serving" in cluster.read_log(standby), 25), f"{standby} does not serve after 25 s")
    cluster.heal_link(0)
    cluster.wait_paired(0)
    time.sleep(2)
    editor.exit()
    cluster.wait_committed()
    return [] if (tree := cluster.read_tree(1)) == {"plan.dwg": b"new"} else [f"the other office has {tree}"]


run_scenario(check_copies, "--rtt", "20ms")
