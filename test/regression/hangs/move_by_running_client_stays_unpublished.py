"""An SMB client and a process that keeps running each save a document in place, and move it to a backup's name.

Within 15 s the other office must see both moves. With --control there are 4 s between each save and its move.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, wait_until
from harness.cluster import run_scenario
from harness.files import open_and_close
from harness.smb import SMB_FLAGS

TIMEOUT_SECONDS = 15
DIRECTORY_NAMES = ("smb", "local")


def check_publication(cluster):
    alice, mount, other_mount = cluster.connect_user(0, "alice"), cluster.get_mount(0), cluster.get_mount(1)
    for name in DIRECTORY_NAMES:
        alice.make_directory(name)
        alice.write_file(f"{name}\\plan.txt", b"old\n")
    cluster.wait_committed()
    time.sleep(4)

    with alice.open_file("smb\\plan.txt") as document:
        document.write(b"edit\n")
    time.sleep(4 * IS_CONTROL)
    alice.rename_file("smb\\plan.txt", "smb\\plan.txt.bak")
    with open(mount / "local/plan.txt", "r+b") as document:
        document.write(b"edit\n")
    time.sleep(4 * IS_CONTROL)
    os.rename(mount / "local/plan.txt", mount / "local/plan.txt.bak")

    def list_unpublished_moves():
        return [name for name in DIRECTORY_NAMES if os.listdir(other_mount / name) != ["plan.txt.bak"]]

    # wait_committed would force the publication.
    wait_until(lambda: not list_unpublished_moves(), TIMEOUT_SECONDS)
    return [
        f"{name}: office1 lists {os.listdir(other_mount / name)}; write-open: {capture_error(open_and_close, other_mount / name / 'plan.txt')}"
        for name in list_unpublished_moves()
    ]


run_scenario(check_publication, *SMB_FLAGS)
