"""A save changes 2,100 files of a geodatabase. The link is cut once another office sees one, and it must then have all.

With --control the save changes 200 files.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.processes import run_shell

MEMBER_COUNT = 200 if IS_CONTROL else 2100


def check_save(cluster):
    run_shell("mkdir x.gdb", cluster.get_path(0))
    cluster.wait_committed()
    cluster.run_command("dev", "link", "office0", "--link-rate", "2Mbit")
    run_shell(f"for index in $(seq 2 {MEMBER_COUNT}); do echo new > t$index; done; head -c 2M /dev/urandom > t1", cluster.get_path(0, "x.gdb"), timeout_seconds=200)
    require_condition(wait_until(lambda: os.listdir(cluster.get_path(1, "x.gdb")), 60), "no member is committed after 60 s")
    cluster.cut_link(0)
    return ["x.gdb is incomplete"] * (not wait_until(lambda: len(os.listdir(cluster.get_path(1, "x.gdb"))) == MEMBER_COUNT, 5))


run_scenario(check_save)
