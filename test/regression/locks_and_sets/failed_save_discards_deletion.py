"""Alice saves roads.shp, and her SMB client disconnects while writing roads.dbf. Root then deletes the set.

The set must be gone in both offices. With --control she closes roads.dbf first.
"""

import time

from harness.cluster import run_scenario
from harness.failedsets import interrupt_write
from harness.processes import run_shell


def check_set(cluster):
    run_shell("umask 0; for suffix in shp dbf prj; do printf old > roads.$suffix; done", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(0, "alice")
    alice.write_file("roads.shp", b"new")
    interrupt_write(alice, "roads.dbf")
    run_shell("rm roads.shp roads.dbf roads.prj", cluster.get_path(0))
    time.sleep(3)
    cluster.wait_committed()
    time.sleep(3)
    trees = [cluster.read_tree(office) for office in (0, 1)]
    return [f"the offices have {trees}"] * any("roads.shp" in tree for tree in trees)


run_scenario(check_set, "--smb")
