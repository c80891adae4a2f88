"""The administrator lists the conflict of a geodatabase. Somebody else resolves it, and a second one arises. The administrator resolves x.gdb.

The command must refuse, since the list has not shown the second copy. With --control the administrator names a table of the original.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell


def create_conflict(cluster, label):
    run_shell("echo base > x.gdb/a1", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(f"echo {label} > x.gdb/a1", cluster.get_path(0))
    cluster.wait_for_regrant()
    run_shell("echo foreign > x.gdb/a1", cluster.get_path(1))
    cluster.heal_link(0)
    cluster.wait_committed()


def check_resolution(cluster):
    run_shell("mkdir x.gdb", cluster.get_path(0))
    create_conflict(cluster, "first")
    cluster.run_in_office(1, "conflicts", "list")
    cluster.run_in_office(0, "conflicts", "resolve", "/x.gdb", "--keep", "original")
    cluster.wait_committed()
    create_conflict(cluster, "second")
    require_condition(b"second\n" in cluster.read_tree(1).values(), "expected a second conflict copy")
    result = cluster.run_in_office(1, "conflicts", "resolve", "/x.gdb/a1" if IS_CONTROL else "/x.gdb", "--keep", "original", check=False)
    cluster.wait_committed()
    return [f"the second copy is gone after {format_result(result)}"] * (b"second\n" not in cluster.read_tree(1).values())


run_scenario(check_resolution, "--lease-term", "12s")
