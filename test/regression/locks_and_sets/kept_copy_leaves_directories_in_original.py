"""After `resolve --keep both`, a directory that the editor of a rejected *.gdb has made and filled stays, empty, in the original.

With --control the editor exits before the resolution.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, save_through_descriptor, write_file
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
    editor.call(write_file, f"{document}/index/page", b"page")
    cluster.wait_committed()
    if IS_CONTROL:
        editor.exit()
    time.sleep(5)
    cluster.run_in_office(1, "conflicts", "resolve", f"/{find_copy(cluster)}/table", "--keep", "both")
    cluster.wait_committed()
    if not IS_CONTROL:
        editor.exit()
    time.sleep(7)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "project"))
    return ["the original has the directory index of the copy"] if "x.gdb/index/" in tree else []


run_scenario(check_resolution, "--lease-term", "8s")
