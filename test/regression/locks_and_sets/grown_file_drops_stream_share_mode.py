"""Bob has a named stream open without sharing, and a range of another locked. Both stop binding once Alice reads the grown file.

Alice's client has listed the file before it grew, and uses no SMB lease. With --control the file does not grow.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import CAROL, SMB_FLAGS


def check_streams(cluster):
    alice, bob, carol = (cluster.connect_user(0, user) for user in ("alice", "bob", CAROL))
    for path in ("log.txt", "log.txt:exclusive", "log.txt:locked"):
        bob.write_file(path, b"initial\n")
    bob.open_file("log.txt:exclusive", share=0)
    bob.open_file("log.txt:locked").lock_range(0, 8)
    alice.list_directory("")
    with bob.open_file("log.txt") as file:
        file.write(b"colleague\n" * 500 if not IS_CONTROL else b"edited!\n")
    alice.read_file("log.txt")
    statuses = {
        "write of the exclusive stream": capture_status(carol.write_file, "log.txt:exclusive", b"carol"),
        "lock of the locked range": capture_status(lambda: carol.open_file("log.txt:locked").lock_range(0, 8)),
        "deletion of the file": capture_status(carol.delete_file, "log.txt"),
    }
    return [f"carol's {request} succeeds" for request, status in statuses.items() if status is None]


run_scenario(check_streams, *SMB_FLAGS)
