"""A save leaves a document with an empty ACL if that ACL names users, and the directory's names their group.

With --control both name the users.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL

ALICE_UID, SMB_GID = 61001, 61000
LOCAL_SAVES = {
    "sed": "sed -i s/first/second/ sed.txt",
    "vim": "vim -es -u NONE -i NONE --cmd 'set nocompatible backupskip=' -c s/first/second/ -c wq vim.txt",
    "tilde": "echo second > tilde.txt~; mv tilde.txt~ tilde.txt",
}


def save_over_smb(alice, kind, path):
    if kind == "recreate":
        alice.delete_file(path)
        alice.write_file(path, b"second\n")
    elif kind == "backup":
        alice.rename_file(path, path + ".bak")
        alice.write_file(path, b"second\n")
    else:
        alice.write_file(f"{path}.{kind}", b"second\n")
        alice.rename_file(f"{path}.{kind}", path, True)


def check_saves(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, sid) for sid in ((ALICE_SID, BOB_SID) if IS_CONTROL else (f"S-1-22-2-{SMB_GID}",))])
    for kind in (*LOCAL_SAVES, "recreate", "backup", "tmp", "new"):
        alice.write_file(path := f"site/{kind}.txt", b"first\n")
        alice.set_dacl(path, [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
        cluster.wait_committed()
        if kind in LOCAL_SAVES:
            run_shell(LOCAL_SAVES[kind], cluster.get_path(0, "site"), ALICE_UID, [SMB_GID])
        else:
            save_over_smb(alice, kind, path)
        if (results := [capture_status(user.read_file, path) for user in (alice, bob)]) != [b"second\n"] * 2:
            violations.append(f"{kind}: alice and bob get {results}; the ACL is {capture_status(alice.get_dacl, path)}")
    return violations


run_scenario(check_saves, "--smb")
