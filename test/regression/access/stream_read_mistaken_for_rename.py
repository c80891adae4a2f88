"""With Samba 4.22, a read of a named stream is refused after reads of two streams and of the directory's ACL.

With --control the client does not query the ACL.
"""

import os
from pathlib import Path

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, BOB_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ, OPTION_DIRECTORY


def check_reads(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    names = ("open_elsewhere.dwg", "read_only.dwg")
    for name in names:
        for suffix in ("", ":a", ":b"):
            bob.write_file(name + suffix, b"x")
    bob.set_dacl(names[1], [(0, 0, ACCESS_ALL, BOB_SID), (0, 0, ACCESS_READ, ALICE_SID)])
    cluster.wait_committed()
    bob.open_file(names[0])
    directory = alice.open_file("", ACCESS_READ, options=OPTION_DIRECTORY)
    for name in names:
        first, second = (alice.open_file(name + suffix, ACCESS_READ) for suffix in (":a", ":b"))
        for stream in (first, second, first):
            stream.read(0, 1)
        if not IS_CONTROL:
            directory.get_dacl()
        if (result := capture_status(first.read, 0, 1)) != b"x":
            violations.append(f"the read of {name}:a returns {result}")
    return violations


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
run_scenario(check_reads, *SMB_FLAGS)
