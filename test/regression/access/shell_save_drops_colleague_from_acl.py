"""Bob's `sort plan.txt > sorted.txt; mv sorted.txt plan.txt` locks Alice out of her document, whose ACL names both.

The directory's ACL names their group. With --control it names the two users.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL

BOB_UID, SMB_GID = 61002, 61000


def check_save(cluster):
    alice = cluster.connect_user(0, "alice")
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, sid) for sid in ((ALICE_SID, BOB_SID) if IS_CONTROL else (f"S-1-22-2-{SMB_GID}",))])
    alice.write_file("site/plan.txt", b"alice\n")
    alice.set_dacl("site/plan.txt", [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
    run_shell("umask 0; sort plan.txt > sorted.txt; mv sorted.txt plan.txt", cluster.get_path(0, "site"), BOB_UID, [SMB_GID])
    result = capture_status(alice.read_file, "site/plan.txt")
    return [] if result == b"alice\n" else [f"alice gets {result}"]


run_scenario(check_save, "--smb")
