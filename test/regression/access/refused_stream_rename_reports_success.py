"""Samba 4.22 reports success for the rename of a named stream that the mount has refused.

With --control the user may write the file, and no other office has it open for writing.
"""

import os
from pathlib import Path

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ, ACCESS_READ_WRITE, ACCESS_WRITE_ATTRIBUTES, EVERYONE_SID


def check_status(renamer, reader, path):
    with renamer.open_file(f"{path}:signature", ACCESS_WRITE_ATTRIBUTES) as stream:
        print(path, status := capture_status(stream.rename, ":note"))
    content = capture_status(reader.read_file, f"{path}:note")
    return [] if status or content == b"signed" else [f"the rename in {path} has succeeded, and a read of the new name gives {content}"]


def check_rename(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.write_file("plan.dwg", b"approved")
    alice.write_file("plan.dwg:signature", b"signed")
    alice.set_dacl("plan.dwg", [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_ALL if IS_CONTROL else ACCESS_READ | ACCESS_WRITE_ATTRIBUTES, EVERYONE_SID)])
    alice.write_file("locked.dwg:signature", b"signed")
    cluster.wait_committed()
    with cluster.connect_user(1, "bob").open_file("locked.dwg", ACCESS_READ if IS_CONTROL else ACCESS_READ_WRITE):
        return check_status(bob, alice, "plan.dwg") + check_status(alice, alice, "locked.dwg")


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
run_scenario(check_rename, *SMB_FLAGS)
