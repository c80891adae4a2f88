"""A file set is restored whole or not at all, and the subdirectories of a *.gdb belong to it (docs/cli.md, Restore).

The command names a subdirectory of the geodatabase whose parent has only directories. With --control that parent has a file too.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time, print_tree
from harness.processes import format_result, run_shell


def check_restore(cluster):
    run_shell("mkdir -p a.gdb/tiles/L01; echo 1 | tee a.gdb/table a.gdb/tiles/L01/index" + " a.gdb/tiles/other" * IS_CONTROL, cluster.get_mount(0))
    cluster.wait_committed()
    instant = mark_time()
    run_shell("echo 2 | tee a.gdb/table a.gdb/tiles/L01/index", cluster.get_mount(0))
    cluster.wait_committed()
    print(format_result(cluster.run_in_office(0, "restore", "/a.gdb/tiles/L01", "--at", instant.isoformat(), check=False)))
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "a.gdb"))
    return [] if tree["table"] == tree["tiles/L01/index"] else ["the geodatabase has members of two saves"]


run_scenario(check_restore)
