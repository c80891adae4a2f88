"""A cut-off office removes an empty directory. After its lease has expired, another office creates a file in it, so the directory stays.

The acknowledged rmdir must take effect, or be listed as a conflict. With --control the other office creates nothing.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import run_shell


def check_removal(cluster):
    run_shell("mkdir tender; ls tender", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell("rmdir tender", cluster.get_path(0))
    cluster.wait_for_regrant()
    if not IS_CONTROL:
        run_shell("echo plan > tender/plan.txt", cluster.get_path(1))
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_committed()
    return ["the rmdir has no effect, and is not listed"] * ("tender/" in cluster.read_tree(1) and not cluster.list_conflicts())


run_scenario(check_removal, "--lease-term", "20s")
