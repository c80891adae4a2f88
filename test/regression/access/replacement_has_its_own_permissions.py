"""A file that replaces a document has the ACL, mode and owner that it had or inherited, whatever its name and the pause before it.

Each kind of save runs with a program that copies the document's ACL and mode, and with one that does not. Bob, whom the document
excludes, must never read its earlier version. With --control no save pauses or ends in another office, and no filer fails.
"""

import itertools
import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time, read_file
from harness.smb import ALICE_SID, retry_while_refused
from harness.smb2client import ACCESS_ALL, EVERYONE_SID

DOCUMENT_ACL, INHERIT_FLAGS = [(0, 0, ACCESS_ALL, ALICE_SID)], 3
PAUSES = ("none", "long", "other_office", "failover")
# The steps before and after the pause. "write" creates the new version, and "leave" is a file that Bob has left behind.
SAVES = {
    "deletion": (["delete plan.dwg"], ["write plan.dwg"]),
    "backup": (["rename plan.dwg plan.bak"], ["write plan.dwg"]),
    "existing_backup": (["leave old/plan.dwg", "rename plan.dwg old/plan.dwg"], ["write plan.dwg"]),
    "numbered_backup": (["rename plan.dwg old/plan.0001.dwg"], ["write plan.dwg"]),
    "unrelated_name": (["leave previous.dwg", "rename plan.dwg previous.dwg"], ["write plan.dwg"]),
    "temporary": (["write A1B2C3D4.tmp"], ["rename A1B2C3D4.tmp plan.dwg"]),
    "temporary_and_deletion": (["write A1B2C3D4.tmp", "delete plan.dwg"], ["rename A1B2C3D4.tmp plan.dwg"]),
    "copied_backup": (["write plan.dwg~"], ["rename plan.dwg~ plan.dwg"]),
    "leftover": (["leave save.tmp", "write save.tmp"], ["rename save.tmp plan.dwg"]),
}


def read_permissions(cluster, session, office, path):
    status = os.stat(cluster.get_path(office, path))
    return session.get_dacl(path), oct(status.st_mode), status.st_uid, status.st_gid


def check_saves(cluster):
    cases = {f"{kind}-{is_copied}-{pause}": (SAVES[kind], is_copied, pause)
             for kind, is_copied, pause in itertools.product(SAVES, (False, True), PAUSES)}
    alice, bob, expected, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), {}, []

    office = 0

    def write_version(directory, path):
        alice.write_file(path, b"")
        if cases[directory][1]:
            alice.set_dacl(path, DOCUMENT_ACL)
            os.chmod(cluster.get_path(office, path), 0o660)
            expected[directory] = read_permissions(cluster, alice, office, path)
        else:
            reference = f"{directory}/{'bob' if directory.startswith('leftover') else 'alice'}.txt"
            expected[directory] = read_permissions(cluster, alice, office, reference)
        alice.write_file(path, b"second")

    def run_steps(directory, steps):
        for verb, *names in map(str.split, steps):
            paths = [f"{directory}/{name}" for name in names]
            retry_while_refused({
                "write": lambda: write_version(directory, *paths), "leave": lambda: bob.write_file(*paths, b"leftover"),
                "delete": lambda: alice.delete_file(*paths), "rename": lambda: alice.rename_file(*paths, True),
            }[verb])

    for directory in cases:
        alice.make_directory(directory)
        alice.set_dacl(directory, [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
        alice.make_directory(f"{directory}/old")
        alice.write_file(f"{directory}/alice.txt", b"")
        bob.write_file(f"{directory}/bob.txt", b"")
        alice.write_file(f"{directory}/plan.dwg", b"first")
        alice.set_dacl(f"{directory}/plan.dwg", DOCUMENT_ACL)
        os.chmod(cluster.get_path(0, f"{directory}/plan.dwg"), 0o660)
    cluster.wait_committed()
    snapshot = format_snapshot(mark_time())
    for selected_pause in PAUSES:
        selected = {directory: steps for directory, (steps, _, pause) in cases.items() if pause == selected_pause}
        is_paused = selected_pause != "none" and not IS_CONTROL
        for directory, (first_steps, last_steps) in selected.items():
            run_steps(directory, first_steps if is_paused else first_steps + last_steps)
        if is_paused:
            {"long": lambda: time.sleep(20), "other_office": cluster.wait_committed, "failover": lambda: cluster.fail_over_and_connect(0)}[selected_pause]()
            office = 1 if selected_pause == "other_office" else 0
            alice, bob = cluster.connect_user(office, "alice"), cluster.connect_user(office, "bob")
            for directory, (_, last_steps) in selected.items():
                run_steps(directory, last_steps)
            office = 0
            alice, bob = cluster.connect_user(office, "alice"), cluster.connect_user(office, "bob")
    cluster.wait_committed()
    alice, bob = cluster.connect_user(1, "alice"), cluster.connect_user(1, "bob")
    for directory, (_, is_copied, _) in cases.items():
        path, earlier_path = f"{directory}/plan.dwg", f".snapshots/{snapshot}/{directory}/plan.dwg"
        if (permissions := read_permissions(cluster, alice, 1, path)) != expected[directory]:
            violations.append(f"{path} has the permissions {permissions}, expected {expected[directory]}")
        if (results := [capture_error(user.read_file, path) for user in (alice, bob)]) != [b"second", "ACCESS_DENIED" if is_copied else b"second"]:
            violations.append(f"Alice and Bob get {results} from {path}")
        if (result := capture_error(bob.read_file, earlier_path)) != "ACCESS_DENIED" or read_file(cluster.get_path(1, earlier_path)) != b"first":
            violations.append(f"Bob gets {result} from {earlier_path}, or that version is lost")
    return violations


run_scenario(check_saves, "--smb", "--rtt", "4ms")
