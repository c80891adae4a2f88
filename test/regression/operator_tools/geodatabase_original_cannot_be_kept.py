"""`conflicts resolve --keep original` must accept the copy of a re-exported geodatabase that shares no file name with the original.

docs/cli.md allows a refusal only if the original no longer exists. With --control one name is shared.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell


def check_resolution(cluster):
    run_shell("mkdir -p job/x.gdb; echo base > job/x.gdb/a1", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(f"rm -r x.gdb; mkdir x.gdb; echo own > x.gdb/{'a1' if IS_CONTROL else 'a2'}", cluster.get_path(0, "job"))
    cluster.wait_for_regrant()
    run_shell("echo foreign > x.gdb/a1", cluster.get_path(1, "job"))
    cluster.heal_link(0)
    cluster.wait_committed()
    result = cluster.run_in_office(0, "conflicts", "resolve", "/job/x.gdb", "--keep", "original", check=False)
    return [format_result(result)] * (result.returncode != 0)


run_scenario(check_resolution, "--lease-term", "12s")
