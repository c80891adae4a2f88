"""alice removes a secret from a file in her private directory, lets Everyone read that file, and edits it again. bob reads the secret in Vim's undo file.

With --control she does not edit it again.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ, EVERYONE_SID

ALICE_UID, ACCESS_MODIFY = 61001, 0x1301BF
EDIT_SCRIPT = "vim -es -u NONE -i NONE --cmd 'set nocompatible undofile' -c '{}' -c wq offer.txt"


def check_exposure(cluster):
    alice, bob, directory = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), cluster.get_path(0, "site")
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, ALICE_SID)])
    alice.write_file("site/offer.txt", b"price secret\n")
    run_shell(EDIT_SCRIPT.format("s/ secret//"), directory, ALICE_UID, [61000])
    alice.set_dacl("site/offer.txt", [(0, 0, ACCESS_READ, EVERYONE_SID), (0, 0, ACCESS_MODIFY, ALICE_SID)])
    if not IS_CONTROL:
        run_shell(EDIT_SCRIPT.format("s/price/prices/"), directory, ALICE_UID, [61000])
    content = capture_status(bob.read_file, "site/.offer.txt.un~")
    return isinstance(content, bytes) and b"secret" in content


run_scenario(check_exposure, "--smb")
