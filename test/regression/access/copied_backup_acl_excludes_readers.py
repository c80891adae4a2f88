"""Vim's copied backup and undo file must have the readers of their document: alice and bob, but not carol.

The directory's ACL names their group, and the document's ACL names the two users. With --control both ACLs name the users.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID, CAROL, SMB_FLAGS
from harness.smb2client import ACCESS_ALL

ALICE_UID, SMB_GID = 61001, 61000
EDIT_SCRIPT = "vim -es -u NONE -i NONE --cmd 'set backup backupcopy=yes backupskip= undofile' -c 's/fees/rates/' -c wq fees.txt"


def check_readers(cluster):
    alice, bob, carol, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), cluster.connect_user(0, CAROL), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, sid) for sid in ((ALICE_SID, BOB_SID) if IS_CONTROL else (f"S-1-22-2-{SMB_GID}",))])
    alice.write_file("site/fees.txt", b"secret fees\n")
    alice.set_dacl("site/fees.txt", [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
    run_shell(EDIT_SCRIPT, cluster.get_path(0, "site"), ALICE_UID, [SMB_GID])
    time.sleep(4)
    cluster.wait_committed()
    for path in ("site/fees.txt", "site/fees.txt~", "site/.fees.txt.un~"):
        if not isinstance(result := capture_status(bob.read_file, path), bytes):
            violations.append(f"bob's read of {path} returns {result}")
        if capture_status(carol.read_file, path) != "ACCESS_DENIED":
            violations.append(f"carol is not denied {path}")
    return violations


run_scenario(check_readers, *SMB_FLAGS)
