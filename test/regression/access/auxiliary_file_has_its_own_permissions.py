"""A backup, a swap file or a journal is an ordinary file: its own ACL decides, and that of its document does not.

Its conflict copies and earlier versions follow its own permissions, also after Bob creates a file that matches a copy's name, and when he
restores it under its directory's former name. With --control nothing excludes Bob.
"""

import os

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time
from harness.processes import format_result, run_shell, switch_user
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL, EVERYONE_SID

ALICE_UID, BOB_UID, SMB_GID, INHERIT_FLAGS = 61001, 61002, 61000, 3
NAMES = ("fees~", "fees.bak", ".fees.swp", ".fees.un~", "#fees#", "fees-journal", "fees-wal")
RESTRICTED_SIDS = (ALICE_SID, BOB_SID) if IS_CONTROL else (ALICE_SID,)
RESTRICTED_ACL = [(0, 0, ACCESS_ALL, sid) for sid in RESTRICTED_SIDS]


def check_files(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []

    def check_readers(stage, paths, admits_bob):
        for path in paths:
            results = [capture_status(user.read_file, path) for user in (alice, bob)]
            if [isinstance(result, bytes) and result.startswith(b"secret") for result in results] != [True, admits_bob]:
                violations.append(f"{stage}: Alice and Bob get {results} from {path}, expected access for Bob: {admits_bob}")

    for directory, sids in (("private", RESTRICTED_SIDS), ("site", [EVERYONE_SID])):
        alice.make_directory(directory)
        alice.set_dacl(directory, [(0, INHERIT_FLAGS, ACCESS_ALL, sid) for sid in sids])
        alice.write_file(f"{directory}/fees", b"secret")
        alice.set_dacl(f"{directory}/fees", RESTRICTED_ACL)
        for index, name in enumerate(NAMES):
            if index % 2:
                alice.write_file(f"{directory}/{name}", b"secret")
            else:
                run_shell(f"umask 0; printf secret > '{name}'", cluster.get_path(0, directory), ALICE_UID)
    alice.make_directory("plain")  # only its owner can restore a file that has an ACL
    for name in NAMES:
        alice.write_file(f"plain/{name}", b"secret")
    cluster.wait_committed()
    instant = mark_time()
    for name in ("fees~", "fees-wal"):
        with switch_user(ALICE_UID):
            descriptor = os.open(path := cluster.get_path(0, f"site/{name}"), os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", path)
        os.write(descriptor, b"more")
        os.close(descriptor)
        cluster.wait_committed()
    copies = [f"site/{name}" for name in alice.list_directory("site") if "conflict" in name and ("~" in name or "-wal" in name)]
    require_condition(len(copies) >= 2, f"the copies are {copies}, expected 2 or more")
    snapshot = f".snapshots/{format_snapshot(instant)}"
    paths = [f"{prefix}site/{name}" for name in NAMES for prefix in ("", f"{snapshot}/")] + copies
    check_readers("restricted directory", [f"{prefix}private/{name}" for name in NAMES for prefix in ("", f"{snapshot}/")], IS_CONTROL)
    check_readers("restricted document", paths, True)

    for name in NAMES:
        alice.set_dacl(f"site/{name}", RESTRICTED_ACL)
    cluster.wait_committed()
    for path in copies:
        if (stem := path.removesuffix("~").removesuffix("-wal")) != path:
            capture_status(bob.write_file, stem, b"")
    check_readers("restricted file", paths, IS_CONTROL)

    for name in NAMES:
        os.chmod(cluster.get_path(0, f"plain/{name}"), 0o666 if IS_CONTROL else 0o600)
    alice.rename_file("plain", "renamed")
    cluster.wait_committed()
    for name in NAMES:
        arguments = ("restore", f"/plain/{name}", "--at", instant.strftime("%Y-%m-%dT%H:%M:%SZ"))
        restoration = cluster.run_in_office(0, *arguments, uid=BOB_UID, groups=[SMB_GID], check=False)
        result = run_shell(f"cat 'plain/{name}'", cluster.get_mount(0), BOB_UID, [SMB_GID], check=False)
        if (result.stdout == "secret") != IS_CONTROL:
            violations.append(f"Bob gets {result.stdout!r} from plain/{name} after his restore: {format_result(restoration)}")
    return violations


run_scenario(check_files, "--smb")
