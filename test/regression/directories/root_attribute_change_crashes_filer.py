"""A change of the root directory's attributes, or a named stream on it, crashes the filer.

With --control the directory is another one.
"""

import os

from harness.checks import IS_CONTROL, capture_error, capture_status
from harness.cluster import run_scenario


def check_changes(cluster):
    alice, name = cluster.connect_user(0, "alice"), "site" if IS_CONTROL else ""
    alice.make_directory("site")
    cluster.wait_committed()
    path = cluster.get_mount(1) / name
    status = capture_status(alice.write_file, f"{name}:notes", b"notes")
    errors = [capture_error(os.utime, path, (1, 1)), capture_error(os.setxattr, path, "user.other", b"value"), capture_error(os.chmod, path, 0o775)]
    print(f"stream: {status}; time, extended attribute and mode: {errors}")
    return status == "DISCONNECTED" or any(errors)


run_scenario(check_changes, "--smb")
