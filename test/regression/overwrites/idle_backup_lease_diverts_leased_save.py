"""A save under a valid lease becomes a conflict copy, although nobody else has changed or opened a file.

Bob's office has the idle lease of notes.txt~ from his earlier save. Both offices lose their links, and Alice's returns first.
With --control Bob's returns first.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import run_scenario
from harness.files import print_tree, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def save_with_backup(path, content):
    """Like Emacs, saves in place if the backup cannot be made."""
    capture_errno(os.rename, path, path + "~")
    write_file(path, content)


def check_save(cluster):
    os.mkdir(cluster.get_path(1, "site"))
    os.chmod(cluster.get_path(1, "site"), 0o777)
    call_as(BOB_UID, write_file, cluster.get_path(1, "site/notes.txt"), b"first")
    call_as(BOB_UID, save_with_backup, cluster.get_path(1, "site/notes.txt"), b"second")
    cluster.wait_committed()
    time.sleep(4)
    cluster.read_tree(0)
    editor, path = Program(ALICE_UID), cluster.get_path(0, "site/notes.txt")
    editor.call(os.read, editor.call(os.open, path, os.O_RDWR), 99)
    cluster.cut_link(0, 1)
    editor.call(save_with_backup, path, b"third")
    editor.exit()
    for office in (1, 0) if IS_CONTROL else (0, 1):
        cluster.heal_link(office)
        cluster.wait_for_status(office, "connected", True)
        time.sleep(3)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "site"))
    return [f"notes.txt has {tree.get('notes.txt')}, expected b'third'"] * (tree.get("notes.txt") != b"third")


run_scenario(check_save)
