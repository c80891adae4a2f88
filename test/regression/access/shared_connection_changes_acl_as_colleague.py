"""Two users share one SMB connection, as on a terminal server. If Alice's request comes between Bob's open and his change of an ACL,
the change is logged as Alice's, a revert of Bob's changes misses it, and it takes effect although Bob is blocked.

With --control each user has a connection.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.guards import SETTINGS_DELAY_SECONDS, connect_share, run_and_print
from harness.reverts import mark_start_time
from harness.smb import BOB_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ_CONTROL, ACCESS_WRITE_DAC, EVERYONE_SID

INHERIT_FLAGS, BOB_DACL = 3, [(0, 0, ACCESS_ALL, BOB_SID)]


def check_author(cluster):
    def change_dacl(path):
        with bob.open_file(path, ACCESS_WRITE_DAC | ACCESS_READ_CONTROL) as file:
            alice.read_file("job/notes.txt")
            file.set_dacl(BOB_DACL)

    alice = cluster.connect_user(0, "alice")
    bob = connect_share(cluster, 0, "bob", "projects", None if IS_CONTROL else alice.connection)
    alice.make_directory("job")
    alice.set_dacl("job", [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
    for name in ("notes.txt", "first.dwg", "second.dwg"):
        alice.write_file(f"job/{name}", b"contents")
    start_time, violations = mark_start_time(cluster), []
    change_dacl("job/first.dwg")
    cluster.wait_committed()
    authors = [change["user"]["name"] for change in cluster.query_office(0, "activity", "/job", "--since", start_time)["changes"]]
    if authors != ["bob"]:
        violations.append(f"the activity log attributes Bob's change to {authors}")
    run_and_print(cluster, 0, "user", "block", "bob")
    run_and_print(cluster, 0, "revert", "/job", "--user", "bob", "--since", start_time)
    if alice.get_dacl("job/first.dwg") == BOB_DACL:
        violations.append("the revert has left Bob's ACL on job/first.dwg")
    time.sleep(SETTINGS_DELAY_SECONDS)
    print("the blocked user's change:", capture_status(change_dacl, "job/second.dwg") or "success")
    if alice.get_dacl("job/second.dwg") == BOB_DACL:
        violations.append("Bob has changed the ACL of job/second.dwg while he is blocked")
    return violations


run_scenario(check_author, *SMB_FLAGS, "--rtt", "10ms")
