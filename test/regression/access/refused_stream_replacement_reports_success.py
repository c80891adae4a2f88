"""Samba 4.22 reports success for the refused rename of a named stream over another one.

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
    content = alice.read_file("plan.dwg:note")
    return [] if status or content == b"signed" else [f"the rename has succeeded, and the destination has {content}"]


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
run_scenario(check_rename, *SMB_FLAGS)
