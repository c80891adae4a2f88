"""A file set is restored whole or not at all, and the subdirectories of a *.gdb belong to it (docs/cli.md, Restore).

The command names a subdirectory of the geodatabase. With --control it names the file in that subdirectory.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time, print_tree
from harness.processes import format_result, run_shell


def check_restore(cluster):
    run_shell("mkdir -p a.gdb/sub; echo 1 > a.gdb/table; echo 1 > a.gdb/sub/index", cluster.get_mount(0))
    cluster.wait_committed()
    instant = mark_time()
    run_shell("echo 2 > a.gdb/table; echo 2 > a.gdb/sub/index", cluster.get_mount(0))
    cluster.wait_committed()
    print(format_result(cluster.run_in_office(0, "restore", "/a.gdb/sub/index" if IS_CONTROL else "/a.gdb/sub", "--at", instant.isoformat(), check=False)))
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "a.gdb"))
    return [] if tree["table"] == tree["sub/index"] else ["the geodatabase has members of two saves"]


run_scenario(check_restore)
