"""A file that has grown gets a new inode number while a colleague has an attribute handle. That handle must keep working, and keep a pending deletion.

With --control the connection that opens the file has not listed the directory, so the file keeps its number.
"""

import os
import struct
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_READ_ATTRIBUTES

STANDARD_INFORMATION = 5


def check_handles(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for name, is_deleted in (("kept.dwg", False), ("deleted.dwg", True)):
        alice.write_file(name, b"a" * 100)
        bob = cluster.connect_user(0, "bob")
        if not IS_CONTROL:
            bob.list_directory("")
        alice.write_file(name, b"a" * 9000)
        time.sleep(0.5)  # The release follows the close.
        queried = alice.open_file(name, ACCESS_READ_ATTRIBUTES)
        if is_deleted:
            alice.delete_file(name)
        result = capture_status(bob.write_file, name, b"bob", lease_key=os.urandom(16))
        if result != ("DELETE_PENDING" if is_deleted else None):
            violations.append(f"bob's save of {name} returns {result}")
        if not is_deleted and (size := struct.unpack_from("<Q", queried.query_info(STANDARD_INFORMATION), 8)[0]) != 3:
            violations.append(f"alice's handle reports {size} bytes, expected 3")
        queried.close()
        if (name in alice.list_directory("")) == is_deleted:
            violations.append(f"after alice's close, the directory has {sorted(alice.list_directory(''))}")
    return violations


run_scenario(check_handles, *SMB_FLAGS)
