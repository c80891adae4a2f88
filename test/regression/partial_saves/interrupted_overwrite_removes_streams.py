"""A disconnect during an overwrite returns the file to its last save without its named streams.

With --control, alice empties the file with a size change instead of FILE_OVERWRITE_IF.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import OPEN, OVERWRITE_IF


def check_streams(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    alice.write_file("plan.dwg", b"complete")
    alice.write_file("plan.dwg:notes", b"notes")
    cluster.wait_committed()
    file = alice.open_file("plan.dwg", disposition=OPEN if IS_CONTROL else OVERWRITE_IF)
    file.set_size(0)
    file.write(b"half")
    alice.connection.disconnect()
    time.sleep(3)
    cluster.wait_committed()
    paths = ["plan.dwg", *(conflict["copy_path"] for conflict in cluster.list_conflicts())]
    contents = {path: (capture_status(bob.read_file, path), capture_status(bob.read_file, f"{path}:notes")) for path in paths}
    print(contents)
    return contents["plan.dwg"] != (b"complete", b"notes")


run_scenario(check_streams, "--smb")
