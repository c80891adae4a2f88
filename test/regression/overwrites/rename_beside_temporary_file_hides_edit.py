"""A cut-off user writes a temporary file, renames her open, edited document onto an unrelated file that a colleague edits, and renames the
temporary file into its place. All calls succeed, and her edit is only a listed copy.

With --control she writes the temporary file after the first rename.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import run_scenario
from harness.files import contains_text, edit_file, print_tree, save_through_descriptor, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, run_shell
from harness.project import run_and_commit


def archive_document(directory):
    if not IS_CONTROL:
        write_file(f"{directory}/minutes.txt.tmp", b"next")
    os.rename(f"{directory}/minutes.txt", f"{directory}/approved.txt")
    if IS_CONTROL:
        write_file(f"{directory}/minutes.txt.tmp", b"next")
    os.rename(f"{directory}/minutes.txt.tmp", f"{directory}/minutes.txt")


def check_rename(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(1))
    run_and_commit(cluster, 1, BOB_UID, "printf base | tee minutes.txt approved.txt")
    time.sleep(4)
    cluster.read_tree(0)
    alice, directory = Program(ALICE_UID), cluster.get_path(0, "project")
    descriptor = alice.call(os.open, f"{directory}/minutes.txt", os.O_RDWR)
    cluster.cut_link(0)
    alice.call(save_through_descriptor, descriptor, b"+alice")
    time.sleep(5)
    print("error of the renames:", capture_errno(alice.call, archive_document, directory))
    alice.exit()
    call_as(BOB_UID, edit_file, cluster.get_path(1, "project/approved.txt"), b"+bob")
    time.sleep(2)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "project"))
    print_tree("listed copies", {os.path.basename(path): content for path, content in cluster.read_hidden_copies(1).items()})
    return [] if contains_text(tree, b"alice") else ["no visible file has Alice's edit"]


run_scenario(check_rename)
