"""Alice saves roads.shp, and her SMB client disconnects while writing roads.dbf. Before she repeats the save, another office opens the set for writing.

It must not get members of two saves. With --control she closes roads.dbf first.
"""

from harness.cluster import run_scenario
from harness.failedsets import MEMBERS, interrupt_write
from harness.processes import run_shell


def check_set(cluster):
    run_shell("umask 0; printf old > roads.shp; printf old > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(0, "alice")
    alice.write_file("roads.shp", b"new")
    interrupt_write(alice, "roads.dbf")
    run_shell("timeout 60 sh -c 'until true <> roads.shp; do sleep 1; done'", cluster.get_path(1))
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * (len({tree[name] for name in MEMBERS}) > 1)


run_scenario(check_set, "--smb")
