"""A cut-off office cannot rename or remove the empty directories that it has made just before the outage.

With --control it makes them during the outage.
"""

import os

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, call_as, try_call_as


def check_directories(cluster):
    alice = cluster.connect_user(0, "alice")
    alice.list_directory("")
    if IS_CONTROL:
        cluster.cut_link(0)
    for name in ("New folder", "removed"):
        alice.make_directory(name)
        call_as(ALICE_UID, os.mkdir, cluster.get_path(0, "local " + name))
    if not IS_CONTROL:
        cluster.wait_committed()
        cluster.cut_link(0)
    errors = [
        capture_status(alice.delete_file, "removed"), capture_status(alice.rename_file, "New folder", "first"),
        capture_status(alice.write_file, "first/plan", b"text"),
        capture_status(alice.make_directory, "New folder"), capture_status(alice.rename_file, "New folder", "second"),
        try_call_as(ALICE_UID, os.rmdir, cluster.get_path(0, "local removed")),
        try_call_as(ALICE_UID, os.rename, cluster.get_path(0, "local New folder"), cluster.get_path(0, "third")),
        try_call_as(ALICE_UID, os.mkdir, cluster.get_path(0, "third/inner")),
    ]
    cluster.heal_link(0)
    cluster.wait_committed()
    bob = cluster.connect_user(1, "bob")
    names = {directory: capture_status(lambda: sorted(bob.list_directory(directory))) for directory in ("", "first", "third")}
    print("errors:", errors, "names in office1:", names)
    return any(errors) or names != {"": ["first", "second", "third"], "first": ["plan"], "third": ["inner"]}


run_scenario(check_directories, "--smb")
