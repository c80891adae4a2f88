"""Alice saves a whole shapefile. 3 s later her SMB client disconnects while writing roads.prj, which that save has not touched.

The whole save must become the heads. With --control she closes roads.prj first.
"""

import time

from harness.cluster import run_scenario
from harness.failedsets import MEMBERS, interrupt_write, save_set
from harness.processes import run_shell


def check_set(cluster):
    run_shell("umask 0; for suffix in shp dbf prj; do printf old > roads.$suffix; done", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(0, "alice")
    save_set(alice, b"one")
    time.sleep(3)
    interrupt_write(alice, "roads.prj")
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * any(tree[name] != b"one" for name in MEMBERS)


run_scenario(check_set, "--smb")
