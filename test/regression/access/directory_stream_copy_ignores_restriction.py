"""The conflict copy of a directory's named streams stays readable after `chmod 700` of the directory, and `--keep copy` refuses it.

With --control, the stream belongs to a file.
"""

import os

from harness.checks import IS_CONTROL, capture_status, require_condition, wait_until
from harness.cluster import run_scenario
from harness.processes import format_result
from harness.smb import SMB_FLAGS

COPY_PATTERN = "site (conflict*"


def check_copy(cluster):
    alice, bob, reader = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), cluster.connect_user(1, "user2")
    violations = []

    def wait_for_denial(path):
        return wait_until(lambda: capture_status(reader.read_file, f"{path}:notes") == "ACCESS_DENIED", 5)

    alice.write_file("site", b"base") if IS_CONTROL else alice.make_directory("site")
    alice.write_file("site:notes", b"base")
    cluster.wait_committed()
    with alice.open_file("site:notes") as stream:
        bob.write_file("site:notes", b"from bob")
        cluster.wait_committed()
        stream.write(b"from alice")
    cluster.wait_committed()
    wait_until(lambda: any(cluster.get_mount(0).glob(COPY_PATTERN)), 5)
    copy_paths = [path.name for path in cluster.get_mount(0).glob(COPY_PATTERN)]
    require_condition(len(copy_paths) == 1, f"copy_paths is {copy_paths}, expected one path")
    copy_path = copy_paths[0]

    expected = reader.read_file(f"{copy_path}:notes")
    os.chmod(cluster.get_path(0, "site"), 0o700)
    cluster.wait_committed()
    require_condition(wait_for_denial("site"), "user2 may read site:notes after chmod 700")
    if not wait_for_denial(copy_path):
        violations.append(f"user2 reads {reader.read_file(copy_path + ':notes')} from {copy_path}:notes")
    result = cluster.run_in_office(0, "conflicts", "resolve", f"/{copy_path}", "--keep", "copy", check=False)
    if result.returncode != 0:
        violations.append(f"conflicts resolve --keep copy: {format_result(result)}")
    cluster.wait_committed()
    if (kept := alice.read_file("site:notes")) != expected or any(cluster.get_mount(0).glob(COPY_PATTERN)):
        violations.append(f"site:notes is {kept}, expected {expected} and no copy in {os.listdir(cluster.get_mount(0))}")
    return violations


run_scenario(check_copy, *SMB_FLAGS)
