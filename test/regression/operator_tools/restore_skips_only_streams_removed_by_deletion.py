"""`restore` of a file's last version returns the named streams that its deletion removed, but none that was removed before a save.

With --control the files are deleted on the mount, which removes no stream first.
"""

import os

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario

STREAMS = ("notes", "signature", "summary")


def append_line(path):
    with open(path, "a") as file:
        file.write("line\n")


def check_restores(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for name, removed_streams, is_deleted in (("all", (), True), ("some", STREAMS[:1], True), ("none", STREAMS, True), ("existing", STREAMS, False)):
        for path in (name, *(f"{name}:{stream}" for stream in STREAMS)):
            alice.write_file(path, b"bytes")
        cluster.wait_committed()
        for stream in removed_streams:
            alice.delete_file(f"{name}:{stream}")
        cluster.wait_committed()
        append_line(cluster.get_path(0, name))
        cluster.wait_committed()
        if is_deleted and IS_CONTROL:
            os.unlink(cluster.get_path(0, name))
        elif is_deleted:
            alice.delete_file(name)
        cluster.wait_committed()
        version = next(version for version in cluster.query_office(0, "history", f"/{name}")["versions"][1:] if version["kind"] == "file")
        cluster.run_in_office(0, "restore", f"/{name}", "--version", str(version["version"]))
        streams = [stream for stream in STREAMS if capture_status(alice.read_file, f"{name}:{stream}") == b"bytes"]
        if streams != (expected := [stream for stream in STREAMS if stream not in removed_streams]):
            violations.append(f"{name} has the streams {streams}, expected {expected}")
    return violations


run_scenario(check_restores, "--smb")
