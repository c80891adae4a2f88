"""An unrelated file with a deleted document's name must not become readable by bob, whom only the document's ACL names.

The directory's ACL names a group of alice's, without bob. With --control it names alice.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL

ALICE_UID, TEAM_GID = 61001, 62000


def check_replacement(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.make_directory("team")
    alice.write_file("team/notes.txt", b"shared\n")
    alice.set_dacl("team/notes.txt", [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
    alice.set_dacl("team", [(0, 3, ACCESS_ALL, ALICE_SID if IS_CONTROL else f"S-1-22-2-{TEAM_GID}")])
    cluster.wait_committed()
    run_shell("umask 0; rm notes.txt; echo secret > notes.txt", cluster.get_path(0, "team"), ALICE_UID, [TEAM_GID])
    result = capture_status(bob.read_file, "team/notes.txt")
    return [f"bob reads {result}"] if isinstance(result, bytes) else []


run_scenario(check_replacement, *SMB_FLAGS)
