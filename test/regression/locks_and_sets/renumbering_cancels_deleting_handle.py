"""A connection's first open of a file that has grown since its listing ignores a colleague's share mode and accepted deletion.

With --control the connection has not listed the directory.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_DELETE, ACCESS_READ_WRITE, OPTION_DELETE_ON_CLOSE, SHARE_READ


def check_share_mode(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for name, options in (("renamed.dwg", 0), ("deleted.dwg", OPTION_DELETE_ON_CLOSE)):
        alice.write_file(name, b"a" * 100)
        bob = cluster.connect_user(0, "bob")
        if not IS_CONTROL:
            bob.list_directory("")
        alice.write_file(name, b"a" * 9000)
        time.sleep(0.5)  # The release follows the close.
        deleting = alice.open_file(name, ACCESS_DELETE, share=0, options=options)
        opened = capture_status(bob.open_file, name, ACCESS_READ_WRITE, SHARE_READ, lease_key=os.urandom(16))
        if opened == "SHARING_VIOLATION":
            continue
        opened.write(b"bob")
        opened.flush()
        status = capture_status(deleting.close) if options else capture_status(deleting.rename, "moved.dwg")
        opened.close()
        violations.append(f"bob opens {name} beside a handle with share=0; alice's {'close' if options else 'rename'} then returns {status or 'success'};"
                          f" the directory has {sorted(os.listdir(cluster.get_path(0)))}")
    return violations


run_scenario(check_share_mode, *SMB_FLAGS)
