"""A change that an outage prevents fails as if another user had the file open, although nobody has.

With --control the link stays up and a user has the file open, and the errors must say so.
"""

import os

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.files import open_and_close
from harness.processes import BOB_UID, try_call_as


def try_changes(cluster, office, name):
    """Returns the results of each change over SMB, and on the mount."""
    bob, path = cluster.connect_user(office, "bob"), cluster.get_path(office, name)
    return [
        capture_status(bob.write_file, name, b"revision B"), capture_status(bob.write_file, name + ":note", b"note"),
        capture_status(bob.rename_file, name, "renamed"), capture_status(bob.delete_file, name),
    ], [try_call_as(BOB_UID, open_and_close, path, os.O_RDWR), try_call_as(BOB_UID, os.rename, path, path + ".old"), try_call_as(BOB_UID, os.unlink, path)]


def check_errors(cluster):
    authors = [cluster.connect_user(office, "alice") for office in (0, 1)]
    for office, author in enumerate(authors):
        author.write_file(f"plan{office}", b"revision A")
    cluster.wait_committed()
    for office, author in enumerate(authors):
        author.read_file(f"plan{1 - office}")
        if IS_CONTROL:
            author.open_file(f"plan{office}")
    if not IS_CONTROL:
        cluster.cut_link(1)
    expected = (["SHARING_VIOLATION"] * 4, ["EACCES"] * 3) if IS_CONTROL else (["MEDIA_WRITE_PROTECTED"] * 4, ["EROFS"] * 3)
    results = {office: try_changes(cluster, office, f"plan{1 - office}") for office in (0, 1)}
    return [f"office{office} gets {result}, expected {expected}" for office, result in results.items() if result != expected]


run_scenario(check_errors, "--smb")
