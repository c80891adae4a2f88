"""Alice deletes her private file, later edits Bob's shared file in place, and renames it to that free name. Bob must keep his file.

Alice has no right to change its ACL, mode or owner. With --control she does not edit it.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, EVERYONE_SID

ACCESS_MODIFY = 0x1301BF


def check_rename(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    alice.make_directory("project")
    alice.set_dacl("project", [(0, 3, ACCESS_MODIFY, EVERYONE_SID)])
    for path in (paths := ("project/acl.dwg", "project/mode.dwg")):
        alice.write_file(path, b"private draft")
    alice.set_dacl(paths[0], [(0, 0, ACCESS_ALL, ALICE_SID)])
    os.chmod(cluster.get_path(0, paths[1]), 0o600)
    cluster.wait_committed()
    for path in paths:
        alice.delete_file(path)
    time.sleep(15)
    for index, path in enumerate(paths):
        bob.write_file(source := f"project/from bob {index}.dwg", b"shared")
        cluster.wait_committed()
        if not IS_CONTROL:
            with alice.open_file(source) as file:
                file.write(b"S")
            cluster.wait_committed()
        alice.rename_file(source, path)
        cluster.wait_committed()
        if not isinstance(result := capture_status(bob.read_file, path), bytes):
            status = os.stat(cluster.get_path(1, path))
            violations.append(f"Bob's read of {path} returns {result}; uid={status.st_uid}, mode={status.st_mode:o}")
    return violations


run_scenario(check_rename, *SMB_FLAGS, "--rtt", "30ms")
