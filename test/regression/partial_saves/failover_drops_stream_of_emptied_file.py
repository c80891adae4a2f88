"""Alice overwrites a file over SMB, and writes, flushes and closes a named stream before the main one. Then the primary dies.

The stream must be in the file or in a conflict copy. With --control she has first written a byte of the main stream.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import OVERWRITE_IF


def check_stream(cluster):
    alice = cluster.connect_user(0, "alice")
    alice.write_file("plan.dwg", b"base")
    alice.write_file("plan.dwg:notes", b"old notes")
    cluster.wait_committed()
    document = alice.open_file("plan.dwg", disposition=OVERWRITE_IF)
    if IS_CONTROL:
        document.write(b"n")
    with alice.open_file("plan.dwg:notes", disposition=OVERWRITE_IF) as stream:
        stream.write(b"new notes")
        stream.flush()
    cluster.fail_over_and_connect(0)
    time.sleep(5)
    cluster.wait_committed()
    reader = cluster.connect_user(1, "alice")
    paths = ["plan.dwg", *(conflict["copy_path"] for conflict in cluster.list_conflicts())]
    streams = {path: capture_status(reader.read_file, f"{path}:notes") for path in paths}
    streams["office0"] = capture_status(cluster.connect_user(0, "alice").read_file, "plan.dwg:notes")
    print(streams)
    return b"new notes" not in streams.values()


run_scenario(check_stream, *SMB_FLAGS)
