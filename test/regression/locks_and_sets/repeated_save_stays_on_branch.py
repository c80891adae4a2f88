"""Alice has roads.prj open and saves roads.shp. Another connection of hers ends while writing roads.dbf. After wait-committed she repeats the save.

Nobody else has touched the set, so the repetition must become the heads. With --control roads.dbf is closed first.
"""

from harness.cluster import run_scenario
from harness.failedsets import MEMBERS, interrupt_write, save_set
from harness.processes import run_shell


def check_set(cluster):
    run_shell("umask 0; for suffix in shp dbf prj; do printf old > roads.$suffix; done", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(0, "alice")
    projection = alice.open_file("roads.prj")
    alice.write_file("roads.shp", b"new")
    interrupt_write(cluster.connect_user(0, "alice"), "roads.dbf")
    cluster.wait_committed()
    save_set(alice, b"repeated")
    projection.close()
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * any(tree[name] != b"repeated" for name in MEMBERS)


run_scenario(check_set, "--smb")
