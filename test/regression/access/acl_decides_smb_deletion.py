"""Over SMB an ACL decides a deletion, also if the directory's mode admits no writer. A file with an ACL needs that mode too.

An accepted deletion takes effect, as its user's.

With --control the directory's mode admits everybody.
"""

import itertools
import os

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL, ACCESS_DELETE, ACCESS_READ, EVERYONE_SID

ALICE_SMB_UID, BOB_SMB_UID = 61001, 61002
# The rights of Everyone to the directory and to the name in it. None stands for no ACL.
CASES = {
    "both_allow": (ACCESS_ALL, ACCESS_ALL),
    "name_allows": (ACCESS_READ, ACCESS_READ | ACCESS_DELETE),
    "directory_allows": (ACCESS_ALL, ACCESS_READ),
    "directory_allows_without_acl": (ACCESS_ALL, None),
    "both_deny": (ACCESS_READ, ACCESS_READ),
    "name_denies": (None, ACCESS_READ),
}


def delete_name(session, path):
    """Returns the status that a program sees. Clients ignore that of the close."""
    if isinstance(file := capture_status(session.open_file, path, ACCESS_DELETE), str):
        return file
    status = capture_status(file.set_delete_on_close)
    capture_status(file.close)
    return status


def check_deletions(cluster):
    alice, bob, violations, expectations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), [], {}
    for (case, rights), mode, kind in itertools.product(CASES.items(), (0o755, 0o1777), ("file", "directory")):
        path = cluster.get_mount(0) / (directory := f"{case}_{mode:o}_{kind}")
        path.mkdir()
        (path / "plan").mkdir() if kind == "directory" else (path / "plan").write_bytes(b"plan")
        for owned in (path, path / "plan"):
            os.chown(owned, ALICE_SMB_UID, ALICE_SMB_UID)
        for name, mask in zip((directory, f"{directory}/plan"), rights):
            if mask:
                alice.set_dacl(name, [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, mask, EVERYONE_SID)])
        path.chmod(0o777 if IS_CONTROL else mode)
        is_sticky = mode == 0o1777 and not IS_CONTROL  # Samba then ignores the directory's right to delete any name.
        needs_mode = kind == "file" and rights[1] is not None and not IS_CONTROL
        expectations[directory] = "allow" in case and not needs_mode and not (is_sticky and case.startswith("directory_allows"))
    cluster.wait_committed()
    for directory, is_allowed in expectations.items():
        status, names = delete_name(bob, f"{directory}/plan"), list(bob.list_directory(directory))
        if (status, names) != ((None, []) if is_allowed else ("ACCESS_DENIED", ["plan"])):
            violations.append(f"{directory}: the deletion returns {status}, and the names are {names}")
    cluster.wait_committed()
    deletion = cluster.query_office(0, "history", "/directory_allows_without_acl_755_file/plan")["versions"][0]
    if "bob" not in str(deletion) and str(BOB_SMB_UID) not in str(deletion):
        violations.append(f"the last version is {deletion}, expected a deletion by bob")
    return violations


run_scenario(check_deletions, "--smb")
