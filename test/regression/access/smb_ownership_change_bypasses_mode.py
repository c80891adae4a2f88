"""In a directory that gives Everyone full control, bob takes ownership of alice's file of mode 0600, and then reads it.

With --control the directory has no ACL.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb2client import ACCESS_ALL, EVERYONE_SID, encode_sid

ACCESS_WRITE_OWNER = 0x80000


def take_ownership(session, path, sid):
    with session.open_file(path, ACCESS_WRITE_OWNER) as file:
        file.set_info(0, struct.pack("<BBHIIII", 1, 0, 0x8000, 20, 0, 0, 0) + encode_sid(sid), 3, 1)


def check_ownership(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    alice.make_directory("site")
    if not IS_CONTROL:
        alice.set_dacl("site", [(0, 3, ACCESS_ALL, EVERYONE_SID)])
    run_shell("umask 077; echo secret > fees.txt", cluster.get_path(0, "site"), 61001)
    cluster.wait_committed()
    time.sleep(0.5)
    require_condition(capture_error(bob.read_file, "site/fees.txt") == "ACCESS_DENIED", "bob is not denied fees.txt")
    status = capture_error(take_ownership, bob, "site/fees.txt", "S-1-22-1-61002")
    result = capture_error(bob.read_file, "site/fees.txt")
    print(f"ownership change: {status or 'SUCCESS'}; bob's read: {result!r}")
    return result == b"secret\n"


run_scenario(check_ownership, "--smb")
