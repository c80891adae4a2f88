"""Alice's save must leave bob in the document's ACL if the directory's ACL names alice, and a group that has bob.

With --control the directory's ACL names bob instead of the group.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL

SMB_GROUP_SID = "S-1-22-2-61000"


def check_save(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID if IS_CONTROL else SMB_GROUP_SID)])
    alice.write_file(path := "site/plan.txt", b"first\n")
    alice.set_dacl(path, [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
    cluster.wait_committed()
    alice.delete_file(path)
    alice.write_file(path, b"second\n")
    result = capture_status(bob.read_file, path)
    return [f"bob gets {result}; the ACL is {alice.get_dacl(path)}"] if result != b"second\n" else []


run_scenario(check_save, "--smb")
