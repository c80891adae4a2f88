"""Bob discards the copy of a *.gdb while Alice has it open. Her new subdirectory must leave the original when she closes it.

With --control the editor exits before the resolution.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell
from harness.project import find_copy, run_and_commit


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; printf base > x.gdb/table")
    document, editor = cluster.get_path(0, "project/x.gdb"), Program(ALICE_UID)
    cluster.read_tree(0)
    descriptor = editor.call(os.open, f"{document}/table", os.O_RDWR)
    cluster.cut_link(0)
    editor.call(os.mkdir, f"{document}/index")
    editor.call(save_through_descriptor, descriptor, b"+alice")
    cluster.wait_for_regrant()
    run_and_commit(cluster, 1, BOB_UID, "printf +bob >> x.gdb/table")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    if IS_CONTROL:
        editor.exit()
    time.sleep(5)
    cluster.run_in_office(1, "conflicts", "resolve", f"/{find_copy(cluster)}/table", "--keep", "original")
    cluster.wait_committed()
    expected = {"x.gdb/": None, "x.gdb/table": b"base+bob"}
    print_tree("after the resolution", cluster.read_tree(1, "project"))
    if not IS_CONTROL:
        editor.exit()
    time.sleep(6)
    cluster.wait_committed()
    print_tree("after the editor's exit", tree := cluster.read_tree(1, "project"))
    print(cluster.run_in_office(1, "conflicts", "list").stdout)
    return [f"project has {list(tree)}, expected {list(expected)}"] * (tree != expected)


run_scenario(check_resolution, "--lease-term", "8s")
