"""An ACL keeps Bob from listing a directory. `activity` shows him the name of an open subdirectory in it, with which he reads its files.

With --control a mode restricts the directory.
"""

import os

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.guards import run_and_print
from harness.smb import ALICE_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL

INHERIT_FLAGS, SMB_BOB_UID = 3, 61002


def check_activity(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    alice.make_directory("board")
    alice.set_dacl("board", [(0, INHERIT_FLAGS, ACCESS_ALL, ALICE_SID)])
    if IS_CONTROL:
        os.chmod(cluster.get_path(0, "board"), 0o700)
    alice.make_directory("draft")
    alice.rename_file("draft", "board/draft")
    alice.rename_file("board/draft", "board/Acme takeover")
    alice.write_file("board/Acme takeover/price.txt", b"secret")
    cluster.wait_committed()
    require_condition(capture_status(bob.list_directory, "board") == "ACCESS_DENIED", "Bob can list board")
    is_shown = "Acme" in run_and_print(cluster, 1, "activity", "/", uid=SMB_BOB_UID).stdout
    print("with that name Bob reads", capture_status(bob.read_file, "board/Acme takeover/price.txt"))
    return is_shown


run_scenario(check_activity, *SMB_FLAGS, "--rtt", "10ms")
