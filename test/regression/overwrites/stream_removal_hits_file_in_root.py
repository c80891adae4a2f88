"""The overwrite or deletion of a file with named streams must not depend on, or change, the file with that name in the share's root.

Samba 4.22 addresses that file. With --control the files in the subdirectory have no stream.
"""

import os
from pathlib import Path

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_READ_WRITE

STREAM_INFORMATION = 22
# The state of the file in the root, and the operation on the one in the subdirectory.
CASES = [(state, operation) for state in ("absent", "plain", "stream", "unwritable") for operation in ("overwrite", "delete")]


def check_streams(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []

    def check_read(path, expected):
        if (actual := capture_status(alice.read_file, path)) != expected:
            violations.append(f"{path} gives {actual!r}, expected {expected!r}")

    alice.make_directory("site")
    for state, operation in CASES:
        alice.write_file(path := f"site/{(name := f'{state}_{operation}.dwg')}", b"first")
        for stream in () if IS_CONTROL else ("s", "t"):
            alice.write_file(f"{path}:{stream}", b"stream")
        if state != "absent":
            alice.write_file(name, b"root file")
        if state == "stream":
            alice.write_file(f"{name}:s", b"root stream")
        if state == "unwritable":
            os.chown(cluster.get_path(0, name), 0, 0)
            os.chmod(cluster.get_path(0, name), 0o644)
        cluster.wait_committed()
        if status := capture_status(alice.delete_file, path) if operation == "delete" else capture_status(alice.write_file, path, b"second"):
            violations.append(f"{operation} of {path} gives {status}")
        check_read(path, "OBJECT_NAME_NOT_FOUND" if operation == "delete" else b"second")
        check_read(f"{path}:t", "OBJECT_NAME_NOT_FOUND")
        if state == "stream":
            check_read(f"{name}:s", b"root stream")

    # A client's own truncation, query and removal resemble those requests.
    for path in ("kept.dwg", "site/kept.dwg"):
        alice.write_file(path, b"first")
        alice.write_file(f"{path}:s", b"stream")
    with alice.open_file("site/kept.dwg", ACCESS_READ_WRITE) as file:
        file.set_size(0)
        file.query_info(STREAM_INFORMATION)
        alice.delete_file("kept.dwg:s")
    check_read("site/kept.dwg:s", b"stream")
    check_read("kept.dwg:s", "OBJECT_NAME_NOT_FOUND")
    return violations


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
run_scenario(check_streams, *SMB_FLAGS)
