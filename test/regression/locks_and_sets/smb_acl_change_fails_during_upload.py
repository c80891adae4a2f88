"""A change of a file's ACL or attributes over SMB fails after 2 s while another office uploads its save of the file. No fault is needed.

The upload is 25 MB on a link of 50 Mbit/s. With --control it has finished before the change.
A change through a handle from before another office's save and restriction must fail as "in use", and keep that restriction.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_status, wait_until
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ, ACCESS_READ_ATTRIBUTES, ACCESS_WRITE_ATTRIBUTES, ACCESS_WRITE_DAC

ENTRIES = [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_READ, BOB_SID)]
HIDDEN_ATTRIBUTE = 2


def hide_file(session, path):
    with session.open_file(path, ACCESS_WRITE_ATTRIBUTES) as file:
        file.set_basic_info(attributes=HIDDEN_ATTRIBUTE)


def is_hidden(session, path):
    with session.open_file(path, ACCESS_READ_ATTRIBUTES) as file:
        return bool(file.attributes & HIDDEN_ATTRIBUTE)


def check_outdated_handle(cluster, alice, bob):
    alice.write_file(path := "contested.pdf", b"first plot")
    alice.set_dacl(path, [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_ALL, BOB_SID)])
    cluster.wait_committed()
    with alice.open_file(path, ACCESS_WRITE_DAC) as file:
        bob.write_file(path, b"second plot")
        bob.set_dacl(path, restriction := [(0, 0, ACCESS_ALL, BOB_SID)])
        cluster.wait_committed()
        status = capture_status(file.set_dacl, ENTRIES)
    cluster.wait_committed()
    entries = bob.get_dacl(path)
    return [] if (status, entries) == ("SHARING_VIOLATION", restriction) else [f"{path}: the change returns {status}, and the ACL is {entries}"]


def check_changes(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    for path, change, is_applied in (
        ("restricted.pdf", lambda path: alice.set_dacl(path, ENTRIES), lambda path: bob.get_dacl(path) == ENTRIES),
        ("hidden.pdf", lambda path: hide_file(alice, path), lambda path: is_hidden(bob, path)),
    ):
        alice.write_file(path, b"first plot")
        cluster.wait_committed()
        bob.write_file(path, content := os.urandom(25_000_000))
        time.sleep(0.3)
        if IS_CONTROL:
            cluster.wait_committed()
        start_time = time.monotonic()
        status = capture_status(change, path)
        print(f"{path}: {status or 'succeeded'} after {time.monotonic() - start_time:.1f} s")
        cluster.wait_committed()
        if status or not wait_until(lambda: is_applied(path), 10) or bob.read_file(path) != content:
            violations.append(f"{path}: the change returns {status}, is_applied={is_applied(path)}, and the file has {len(bob.read_file(path))} bytes")
    return violations if IS_CONTROL else violations + check_outdated_handle(cluster, alice, bob)


run_scenario(check_changes, "--smb")
