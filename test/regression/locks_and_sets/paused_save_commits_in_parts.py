"""A save pauses for 5 s between two closed members of a shapefile, and the link is then cut. Another office must have both or neither.

With --control it does not pause.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import run_shell


def check_save(cluster):
    run_shell("echo old > roads.shp; echo old > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("echo new > roads.shp" + ("; echo new > roads.dbf" if IS_CONTROL else ""), cluster.get_path(0))
    time.sleep(5)
    cluster.cut_link(0)
    run_shell("echo new > roads.dbf", cluster.get_path(0))
    tree = cluster.read_tree(1)
    return ["office1 has half of the save"] * (tree["roads.shp"] != tree["roads.dbf"])


run_scenario(check_save)
