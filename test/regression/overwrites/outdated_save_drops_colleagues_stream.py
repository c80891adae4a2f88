"""bob saves a named stream of a file that alice has loaded. Her outdated save by rename discards it without any conflict copy.

With --control, bob also changes the file's main stream.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS


def check_saves(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    for author_name, author in (("alice", alice), ("bob", bob)):
        for style in ("rename", "recreation"):
            path = f"{author_name}_{style}.dwg"
            author.write_file(path, b"base")
            cluster.wait_committed()
            time.sleep(0.5)
            buffer = alice.read_file(path)
            if IS_CONTROL:
                bob.write_file(path, bob.read_file(path) + b" bob")
            bob.write_file(f"{path}:notes", b"review by bob")
            cluster.wait_committed()
            time.sleep(0.5)
            if style == "rename":
                alice.write_file("save.tmp", buffer + b" alice")
                alice.rename_file("save.tmp", path, True)
            else:
                alice.delete_file(path)
                alice.write_file(path, buffer + b" alice")
            cluster.wait_committed()
            copies = [(conflict["copy_path"], conflict["listed"]) for conflict in cluster.list_conflicts(path)]
            streams = [capture_status(bob.read_file, f"{name}:notes") for name in [path, *dict(copies)]]
            print(f"{path}: copies (path, is_listed): {copies}; streams: {streams}")
            if b"review by bob" not in streams:
                violations.append(f"bob's stream is neither in {path} nor in a conflict copy")
    return violations


run_scenario(check_saves, *SMB_FLAGS)
