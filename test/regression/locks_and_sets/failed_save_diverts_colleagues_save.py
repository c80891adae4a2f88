"""Alice saves roads.shp, and her SMB client disconnects while writing roads.dbf. Bob, in her office, then saves the whole set.

His save must become the heads. With --control she closes roads.dbf first.
"""

import time

from harness.cluster import run_scenario
from harness.failedsets import MEMBERS, interrupt_write, save_set
from harness.processes import run_shell


def check_set(cluster):
    run_shell("umask 0; for suffix in shp dbf prj; do printf old > roads.$suffix; done", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(0, "alice")
    alice.write_file("roads.shp", b"new")
    interrupt_write(alice, "roads.dbf")
    save_set(cluster.connect_user(0, "bob"), b"bob")
    time.sleep(13)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * any(tree[name] != b"bob" for name in MEMBERS)


run_scenario(check_set, "--smb")
