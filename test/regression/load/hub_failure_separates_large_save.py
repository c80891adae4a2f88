"""The hub dies between the commits of a large geodatabase save, and the saving office is cut off until its lease has expired.

Another office must not get the geodatabase for writing with only a part of that save.
Trigger: the hub's failure. With --control only the link fails.
"""

import os
import signal

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import edit_file
from harness.processes import run_shell

MEMBER_COUNT = 8000


def check_save(cluster):
    run_shell("mkdir x.gdb; echo old > x.gdb/t0", cluster.get_path(0))
    cluster.wait_committed()
    cluster.read_tree(1)
    hub_process_id = cluster.get_node_status("hub0")["process_id"]
    run_shell(f"for index in $(seq {MEMBER_COUNT}); do echo new > t$index; done", cluster.get_path(0, "x.gdb"), timeout_seconds=200)
    require_condition(wait_until(lambda: os.path.exists(cluster.get_path(1, "x.gdb/t1")), 120, 0.005), "no member is committed after 120 s")
    if not IS_CONTROL:
        os.kill(hub_process_id, signal.SIGSTOP)
        cluster.run_dev("kill", "hub0")
    cluster.cut_link(0)
    if not IS_CONTROL:
        cluster.run_dev("start", "hub0")
    cluster.wait_for_status(1, "connected", True)
    cluster.cut_link(0)  # a restarted hub counts the lease term from its start
    cluster.wait_for_regrant()
    edit_file(cluster.get_path(1, "x.gdb/t0"), b"edited")
    saved_count = len(os.listdir(cluster.get_path(1, "x.gdb"))) - 1
    return [f"office1 has edited x.gdb with {saved_count} of the save's {MEMBER_COUNT} files"] * (0 < saved_count < MEMBER_COUNT)


run_scenario(check_save, "--lease-term", "10s", "--rtt", "10ms", "--link-rate", "200Mbit")
