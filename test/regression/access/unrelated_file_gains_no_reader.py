"""A file that takes a shared document's name stays readable by its owner. If it is private or no save has made it, it gains no reader.

The directories do not admit bob. With --control the documents have no ACL of their own.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL

ALICE_UID, TEAM_GID = 61001, 62000
DIRECTORY_SIDS = {"private": ALICE_SID, "team": f"S-1-22-2-{TEAM_GID}"}
# Each script runs on the mount, where alice is in the team.
SCRIPTS = {
    "private/recreated.txt": "rm recreated.txt; echo secret > recreated.txt",
    "private/replaced.txt": "echo secret > new.txt; mv new.txt replaced.txt",
    "team/replaced.txt": "mv older.txt replaced.txt",
    "team/moved.txt": "echo secret > ../private/new.txt; mv ../private/new.txt moved.txt",
    "team/deleted.txt": "echo secret > deleted.txt",
}


def read_as_owner(cluster, path):
    return run_shell(f"cat {path}", cluster.get_mount(0), ALICE_UID, [TEAM_GID], check=False).stdout


def check_files(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    for directory in DIRECTORY_SIDS:
        alice.make_directory(directory)
    for path in SCRIPTS:
        alice.write_file(path, b"shared\n")
        if not IS_CONTROL:
            alice.set_dacl(path, [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
    for directory, sid in DIRECTORY_SIDS.items():
        alice.set_dacl(directory, [(0, 3, ACCESS_ALL, sid)])
    run_shell("umask 0; echo secret > older.txt; rm deleted.txt", cluster.get_path(0, "team"), ALICE_UID, [TEAM_GID])
    cluster.wait_committed()
    time.sleep(10)
    for path, script in SCRIPTS.items():
        run_shell(f"umask 0; {script}", (cluster.get_mount(0) / path).parent, ALICE_UID, [TEAM_GID])
        if (result := capture_status(bob.read_file, path)) != "ACCESS_DENIED":
            violations.append(f"bob gets {result} from {path}")
        if not IS_CONTROL and (result := read_as_owner(cluster, path)) != "secret\n":
            violations.append(f"alice gets {result} from {path}")
        if not IS_CONTROL and path.startswith("private/") and (result := capture_status(alice.read_file, path)) != b"secret\n":
            violations.append(f"alice gets {result} from {path} over SMB")
    return violations


run_scenario(check_files, *SMB_FLAGS)
