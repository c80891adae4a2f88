"""A cut-off office's move out of a directory acts as a copy if another office renames that directory after the term.

docs/rules.md says that renames follow the directory. old.txt is from before the outage, and new.txt only passes through the directory.
With --control the other office does not rename the directory.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_moves(cluster):
    run_shell("mkdir inbox job issued; echo old > job/old.txt", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell("echo new > inbox/new.txt; mv inbox/new.txt job; mv job/new.txt job/old.txt issued", cluster.get_path(0))
    cluster.wait_for_regrant()
    if not IS_CONTROL:
        os.rename(cluster.get_path(1, "job"), cluster.get_path(1, "2027-job"))
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", cluster.read_tree(1))
    print("conflicts:", [conflict["copy_path"] for conflict in cluster.list_conflicts()])
    return [f"{name} exists under its former name too" for name in cluster.read_tree(1, "job" if IS_CONTROL else "2027-job")]


run_scenario(check_moves, "--lease-term", "12s")
