"""An SMB client deletes a file while another connection has it open for its attributes, as Explorer does, or without any right.

Samba accepts the deletion, and carries it out at the last close. The file must then be gone.
Trigger: Samba reads no ACL for such a handle. With --control the handle may read the contents.
"""

import itertools
import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_DELETE, ACCESS_READ, ACCESS_READ_ATTRIBUTES, OPTION_DELETE_ON_CLOSE


def check_deletions(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    deletions = {
        "by disposition": bob.delete_file,
        "on close": lambda name: bob.open_file(name, ACCESS_DELETE, options=OPTION_DELETE_ON_CLOSE).close(),
        "after a rename": lambda name: (bob.rename_file(name, f"{name}.tmp"), bob.delete_file(f"{name}.tmp")),
    }
    for (method, delete_file), access in itertools.product(deletions.items(), (ACCESS_READ_ATTRIBUTES, 0)):
        name = f"{method} {access}.xlsx"
        bob.write_file(name, b"costs")
        handle = alice.open_file(name, ACCESS_READ if IS_CONTROL else access)
        delete_file(name)
        print(name, capture_error(handle.close))
    cluster.wait_committed()
    return [f"{name} is in office{office} after its deletion" for office in (0, 1) for name in os.listdir(cluster.get_path(office))]


run_scenario(check_deletions, "--smb")
