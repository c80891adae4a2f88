"""The administrator lists the conflict of a geodatabase, and somebody else resolves it. A second one arises from an export with another table.

`conflicts resolve x.gdb` must refuse, since the list has not shown the second copy. With --control the export has the listed table's name.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell


def create_conflict(cluster, command):
    run_shell("echo base > x.gdb/a1", cluster.get_path(0, "job"))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(command, cluster.get_path(0, "job"))
    cluster.wait_for_regrant()
    run_shell("echo foreign > x.gdb/a1", cluster.get_path(1, "job"))
    cluster.heal_link(0)
    cluster.wait_committed()


def check_resolution(cluster):
    run_shell("mkdir -p job/x.gdb", cluster.get_path(0))
    create_conflict(cluster, "echo first > x.gdb/a1")
    cluster.run_in_office(1, "conflicts", "list")
    cluster.run_in_office(0, "conflicts", "resolve", "/job/x.gdb", "--keep", "original")
    cluster.wait_committed()
    create_conflict(cluster, f"rm -r x.gdb; mkdir x.gdb; echo second > x.gdb/{'a1' if IS_CONTROL else 'a2'}")
    require_condition(b"second\n" in cluster.read_tree(1).values(), "expected a second conflict copy")
    result = cluster.run_in_office(1, "conflicts", "resolve", "/job/x.gdb", "--keep", "original", check=False)
    cluster.wait_committed()
    return [f"the second copy is gone after {format_result(result)}"] * (b"second\n" not in cluster.read_tree(1).values())


run_scenario(check_resolution, "--lease-term", "12s")
