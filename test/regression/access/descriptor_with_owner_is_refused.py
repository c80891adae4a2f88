"""bob has full control of a document, and its mode lets his group write it, but he cannot take ownership.

The ACL in the same request is not set either. With --control the mode is 0666.
"""

import os
import struct

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import BOB_SID
from harness.smb2client import ACCESS_ALL, EVERYONE_SID, encode_dacl, encode_sid

ACCESS_WRITE_DESCRIPTOR = 0xE0000


def set_descriptor(session, path):
    owner, dacl = encode_sid(BOB_SID), encode_dacl([(0, 0, ACCESS_ALL, BOB_SID)])[20:]
    with session.open_file(path, ACCESS_WRITE_DESCRIPTOR) as file:
        file.set_info(0, struct.pack("<BBHIIII", 1, 0, 0x9004, 20, 0, 0, 20 + len(owner)) + owner + dacl, 3, 5)


def check_ownership(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, EVERYONE_SID)])
    alice.write_file(path := "site/plan.dwg", b"first")
    os.chmod(cluster.get_path(0, path), 0o666 if IS_CONTROL else 0o664)
    bob.write_file(path, bob.read_file(path) + b" second")
    status = capture_status(set_descriptor, bob, path)
    return [f"bob's request returns {status}"] if status else []


run_scenario(check_ownership, "--smb")
