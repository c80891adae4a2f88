"""Only Alice may read her document. She edits it with `sed -i` on the mount, which cannot copy its ACL. Bob then reads it over SMB.

With --control she saves in place.
"""

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL

ALICE_UID, SMB_GID = 61001, 61000


def check_save(cluster):
    alice, bob = (cluster.connect_user(0, user) for user in ("alice", "bob"))
    alice.make_directory("site")
    alice.write_file("site/pay.txt", b"secret\n")
    alice.set_dacl("site/pay.txt", [(0, 0, ACCESS_ALL, ALICE_SID)])
    require_condition(capture_status(bob.read_file, "site/pay.txt") == "ACCESS_DENIED", "bob may read the document before the save")
    run_shell("echo more >> pay.txt" if IS_CONTROL else "sed -i '$a more' pay.txt", cluster.get_path(0, "site"), ALICE_UID, [SMB_GID])
    result = capture_status(bob.read_file, "site/pay.txt")
    return [f"bob reads {result}"] * isinstance(result, bytes)


run_scenario(check_save, "--smb", "--offices", "1")
