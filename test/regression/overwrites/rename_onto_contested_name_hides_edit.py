"""A cut-off user renames her edited file onto a name that a colleague edits, and starts a new file. Her edit is only a listed copy.

With --control she creates no new file under the former name.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import contains_text, print_tree
from harness.processes import ALICE_UID, BOB_UID, format_result, run_shell
from harness.project import run_and_commit


def check_rename(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(1))
    run_and_commit(cluster, 1, BOB_UID, "echo base | tee minutes minutes-final.txt")
    time.sleep(4)
    cluster.read_tree(0)
    run_and_commit(cluster, 0, ALICE_UID, "echo leased >> minutes")
    cluster.cut_link(0)
    directory = cluster.get_path(0, "project")
    run_shell("echo alice >> minutes", directory, ALICE_UID)
    time.sleep(5)
    print(format_result(run_shell("mv minutes minutes-final.txt" + ("" if IS_CONTROL else "; echo next > minutes"), directory, ALICE_UID, check=False)))
    run_shell("echo bob >> minutes-final.txt", cluster.get_path(1, "project"), BOB_UID)
    time.sleep(2)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "project"))
    print_tree("listed copies", {os.path.basename(path): content for path, content in cluster.read_hidden_copies(1).items()})
    return [] if contains_text(tree, b"alice") else ["no visible file has Alice's edit"]


run_scenario(check_rename)
