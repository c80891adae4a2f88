"""The rename of a named stream over another one changes neither if its user may not write the file. Samba 4.22 still reports success.

With --control the user may write the file.
"""

import os
from pathlib import Path

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ, ACCESS_WRITE_ATTRIBUTES, EVERYONE_SID


def check_rename(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.write_file("plan.dwg", b"approved")
    alice.write_file("plan.dwg:signature", b"signed")
    alice.write_file("plan.dwg:note", b"draft")
    alice.set_dacl("plan.dwg", [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_ALL if IS_CONTROL else ACCESS_READ | ACCESS_WRITE_ATTRIBUTES, EVERYONE_SID)])
    with bob.open_file("plan.dwg:signature", ACCESS_WRITE_ATTRIBUTES) as stream:
        status = capture_status(stream.rename, ":note", True)
    cluster.wait_committed()
    expected = [b"approved", "OBJECT_NAME_NOT_FOUND", b"signed"] if IS_CONTROL else [b"approved", b"signed", b"draft"]
    violations = [] if status in (None, "ACCESS_DENIED") else [f"the rename returns {status}"]
    for office, session in enumerate((alice, cluster.connect_user(1, "alice"))):
        contents = [capture_status(session.read_file, f"plan.dwg{stream}") for stream in ("", ":signature", ":note")]
        if contents != expected:
            violations.append(f"office{office} has {contents}, expected {expected}")
    return violations


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
run_scenario(check_rename, *SMB_FLAGS)
