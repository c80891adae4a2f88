"""A stale deletion still empties a geodatabase that another office has renamed, if the cut-off office has once renamed it itself.

Days before the outage would do: the office respells `Job` as `job`. Its record of that path then accounts for the other office's move.
With --control the directory is `job` from the start.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_rename(cluster):
    script = "mkdir job" if IS_CONTROL else "mkdir Job; sleep 2; mv Job job"
    run_shell(f"{script}; mkdir job/parcels.gdb; cd job/parcels.gdb; echo a > a1.gdbtable; echo b > a2.gdbtable", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell("rm job/parcels.gdb/*", cluster.get_path(0))
    cluster.wait_for_regrant()
    os.rename(cluster.get_path(1, "job"), cluster.get_path(1, "issue1"))
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "issue1"))
    return ["issue1 has lost its contents"] * ("parcels.gdb/a1.gdbtable" not in tree)


run_scenario(check_rename, "--lease-term", "12s")
