"""After a lost lease, none of the office's changes of a contested *.gdb takes effect (docs/file-sets.md, After a lost lease).

The editor still has the rejected document open. In a second outage it saves, makes subdirectories, and exits.
With --control it does not save in the second outage.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell
from harness.project import find_copy, run_and_commit

NAMES = ("index", "index/tiles", "index/tiles/level0")


def check_document(cluster):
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
    cluster.cut_link(0)
    if not IS_CONTROL:
        editor.call(save_through_descriptor, descriptor, b"+again")
    time.sleep(1)
    for name in NAMES:
        editor.call(os.mkdir, f"{document}/{name}")
    editor.exit()
    time.sleep(2)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    time.sleep(5)
    print_tree("office1", cluster.read_tree(1, "project"))
    original, copy = cluster.read_tree(1, "project/x.gdb"), cluster.read_tree(1, find_copy(cluster))
    return [f"{name} is in the original, or not in the copy" for name in NAMES if f"{name}/" in original or f"{name}/" not in copy]


run_scenario(check_document, "--lease-term", "8s")
