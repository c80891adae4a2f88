"""Renaming plan.txt~ onto plan.txt gives bob back the access that alice has removed since the backup's creation.

With --control the backup is named plan.txt.old.
"""

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL, EVERYONE_SID

ALICE_UID = 61001
BACKUP_NAME = "plan.txt.old" if IS_CONTROL else "plan.txt~"


def check_replacement(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    for site in ("with_acl", "without_acl"):
        alice.make_directory(site)
        if site == "with_acl":
            alice.set_dacl(site, [(0, 3, ACCESS_ALL, EVERYONE_SID)])
        alice.write_file(path := f"{site}/plan.txt", b"first\n")
        alice.set_dacl(path, [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
        run_shell(f"cat plan.txt > {BACKUP_NAME}; echo second >> plan.txt", cluster.get_path(0, site), ALICE_UID)
        cluster.wait_committed()
        alice.set_dacl(path, [(0, 0, ACCESS_ALL, ALICE_SID)])
        cluster.wait_committed()
        require_condition(capture_status(bob.read_file, path) == "ACCESS_DENIED", f"bob is not denied {path}")
        run_shell(f"mv {BACKUP_NAME} plan.txt; echo secret >> plan.txt", cluster.get_path(0, site), ALICE_UID)
        if isinstance(content := capture_status(bob.read_file, path), bytes):
            violations.append(f"bob reads {content} in {path}")
    return violations


run_scenario(check_replacement, "--smb")
