"""A share excludes office1 from /hr. `revert` in office1 nevertheless replaces and removes the files directly in /hr.

With --control the command is `restore`, which is refused.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, format_result
from harness.reverts import mark_start_time, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir hr; echo January > hr/pay.xlsx")
    cluster.run_in_office(0, "share", "add", "/hr", "HR", "--offices", "office0")
    time.sleep(5)
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "echo February | tee hr/pay.xlsx hr/bonus.xlsx")
    expected = cluster.read_tree(0)
    arguments = ("restore", "/", "--at", start_time) if IS_CONTROL else ("revert", "/", "--user", BOB_UID, "--since", start_time)
    print(format_result(cluster.run_in_office(1, *arguments, check=False)))
    cluster.wait_committed()
    tree = cluster.read_tree(0)
    return [f"office1 has changed the tree to {tree}"] * (tree != expected)


run_scenario(check_revert)
