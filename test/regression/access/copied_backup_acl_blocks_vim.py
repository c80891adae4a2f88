"""bob's Vim cannot save a document that he may write but not delete, because alice's backup has the same ACL.

With --control the document's ACL allows its deletion.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ_WRITE, EVERYONE_SID

ALICE_UID, BOB_UID, ACCESS_MODIFY = 61001, 61002, 0x1301BF
EDIT_SCRIPT = "vim -V1 -es -u NONE -i NONE --cmd 'set nocompatible backup backupcopy=yes backupskip= backupdir=.' -c 's/$/+/' -c wq plan.txt"


def check_saves(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_MODIFY, EVERYONE_SID)])
    alice.write_file("site/plan.txt", b"first\n")
    alice.set_dacl("site/plan.txt", [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_MODIFY if IS_CONTROL else ACCESS_READ_WRITE, EVERYONE_SID)])
    for uid in (ALICE_UID, BOB_UID, ALICE_UID):
        if (result := run_shell(EDIT_SCRIPT, cluster.get_path(0, "site"), uid, check=False)).returncode:
            violations.append(f"the save of uid {uid}: {format_result(result)[-160:]!r}; the file has {alice.read_file('site/plan.txt')}")
    return violations


run_scenario(check_saves, "--smb")
