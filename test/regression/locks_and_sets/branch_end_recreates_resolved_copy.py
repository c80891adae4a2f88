"""A resolution removes the copy of a *.gdb. The end of its editor's branch creates that copy again, with only an empty subdirectory.

With --control the editor exits before the resolution.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.processes import ALICE_UID, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import open_and_cut_link, overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; printf base > x.gdb/table")
    document, editor, descriptor = open_and_cut_link(cluster)
    editor.call(save_through_descriptor, descriptor, b"+alice")
    overtake_and_heal_link(cluster, "printf +bob >> x.gdb/table")
    editor.call(os.mkdir, f"{document}/index")
    cluster.wait_committed()
    if IS_CONTROL:
        editor.exit()
    time.sleep(5)
    cluster.run_in_office(1, "conflicts", "resolve", f"/{find_copy(cluster)}/table", "--keep", "copy")
    cluster.wait_committed()
    print_tree("after the resolution", cluster.read_tree(1, "project"))
    if not IS_CONTROL:
        editor.exit()
    time.sleep(6)
    cluster.wait_committed()
    print_tree("after the editor's exit", tree := cluster.read_tree(1, "project"))
    print(cluster.run_in_office(1, "conflicts", "list").stdout)
    return [f"{path} exists after the resolution" for path in tree if "conflict" in path]


run_scenario(check_resolution, "--lease-term", "8s")
