"""A directory that the editor of a rejected *.gdb has made must not stay in the original after a failover.

With --control there is no failover.
"""

import os

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.processes import ALICE_UID, run_shell
from harness.project import run_and_commit
from harness.rejected_documents import open_and_cut_link, overtake_and_heal_link


def check_original(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; printf base > x.gdb/table")
    document, editor, descriptor = open_and_cut_link(cluster)
    editor.call(save_through_descriptor, descriptor, b"+alice")
    overtake_and_heal_link(cluster, "printf +bob >> x.gdb/table")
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
