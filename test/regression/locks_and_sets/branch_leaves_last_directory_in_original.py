"""Alice makes an empty subdirectory in a geodatabase whose save has become a copy, and saves nothing more. Bob's original must not get it.

With --control she does not make it.
"""

import os

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell
from harness.project import run_and_commit


def check_original(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -p x.gdb/index; echo base > x.gdb/a1.gdbtable")
    editor = Program(ALICE_UID)
    descriptor = editor.call(os.open, cluster.get_path(0, "project/x.gdb/a1.gdbtable"), os.O_RDWR)
    cluster.cut_link(0)
    editor.call(save_through_descriptor, descriptor, b"alice")
    cluster.wait_for_regrant()
    run_and_commit(cluster, 1, BOB_UID, "echo bob >> x.gdb/a1.gdbtable")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    run_shell("true" if IS_CONTROL else "mkdir x.gdb/new", cluster.get_path(0, "project"), ALICE_UID, check=False)
    editor.exit()
    cluster.wait_committed()
    return ["the original has new/"] * (not wait_until(lambda: "new/" not in cluster.read_tree(0, "project/x.gdb"), 8))


run_scenario(check_original, "--lease-term", "10s")
