"""A directory that the editor of a rejected *.gdb has made must not stay in the original after a failover.

With --control there is no failover.
"""

import os

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell
from harness.project import run_and_commit


def check_original(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; printf base > x.gdb/table")
    document, editor = cluster.get_path(0, "project/x.gdb"), Program(ALICE_UID)
    cluster.read_tree(0)
    descriptor = editor.call(os.open, f"{document}/table", os.O_RDWR)
    cluster.cut_link(0)
    editor.call(save_through_descriptor, descriptor, b"+alice")
    cluster.wait_for_regrant()
    run_and_commit(cluster, 1, BOB_UID, "printf +bob >> x.gdb/table")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    editor.call(os.mkdir, f"{document}/index")
    cluster.wait_committed()
    if not IS_CONTROL:
        cluster.fail_over_and_connect(0)
    editor.exit()
    cluster.wait_committed()
    is_removed = wait_until(lambda: not os.path.exists(cluster.get_path(1, "project/x.gdb/index")), 7)
    print_tree("office1", cluster.read_tree(1, "project"))
    return [] if is_removed else ["the original has the directory index of the copy"]


run_scenario(check_original, "--lease-term", "8s")
