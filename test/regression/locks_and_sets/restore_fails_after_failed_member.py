"""Alice saves roads.shp, and her SMB client disconnects while writing roads.dbf. The administrator restores the set to a time before that.

The restore must succeed, although the set waits for the repetition of her save. With --control she closes roads.dbf first.
"""

from harness.cluster import run_scenario
from harness.failedsets import MEMBERS, interrupt_write
from harness.files import mark_time
from harness.processes import format_result, run_shell


def check_restore(cluster):
    run_shell("umask 0; printf old > roads.shp; printf old > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    restore_time = mark_time().isoformat()
    alice = cluster.connect_user(0, "alice")
    alice.write_file("roads.shp", b"new")
    interrupt_write(alice, "roads.dbf")
    result = cluster.run_in_office(0, "restore", "/roads.shp", "--at", restore_time, check=False)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree} after {format_result(result)}"] * (result.returncode != 0 or any(tree[name] != b"old" for name in MEMBERS))


run_scenario(check_restore, "--smb")
