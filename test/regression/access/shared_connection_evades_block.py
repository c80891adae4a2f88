"""Two users share one SMB connection, as on a Remote Desktop server. A blocked user then changes an ACL, and the log names the other.

alice reads an unrelated file between bob's open and his change. With --control each user has a connection.
"""

import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.smb import BOB_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ_CONTROL, ACCESS_WRITE_DAC, EVERYONE_SID, Session


def restrict_after_colleagues_read(session, colleague):
    with session.open_file("site/plan.dwg", ACCESS_WRITE_DAC | ACCESS_READ_CONTROL) as file:
        colleague.read_file("site/notes.txt")
        file.set_dacl([(0, 0, ACCESS_ALL, BOB_SID)])


def check_block(cluster):
    alice = cluster.connect_user(0, "alice")
    bob = cluster.connect_user(0, "bob") if IS_CONTROL else Session(alice.connection, "bob", cluster.get_status()["smb_password"])
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, EVERYONE_SID)])
    for name in ("notes.txt", "plan.dwg"):
        alice.write_file(f"site/{name}", b"contents")
    cluster.wait_committed()
    cluster.run_in_office(0, "user", "block", "bob")
    time.sleep(5)
    require_condition(capture_status(bob.write_file, "site/new.txt", b"contents") == "ACCESS_DENIED", "bob is not blocked")
    for _ in range(5):  # A request of bob's process for expired attributes can identify him just in time.
        if (status := capture_status(restrict_after_colleagues_read, bob, alice)) is None:
            break
    cluster.wait_committed()
    authors = [change["user"]["name"] for change in cluster.query_office(0, "activity", "site/plan.dwg", "--action", "permissions")["changes"]]
    print(f"bob's change of the ACL: {status or 'SUCCESS'}; logged for {authors}; alice's read: {capture_status(alice.read_file, 'site/plan.dwg')!r}")
    return status is None


run_scenario(check_block, "--smb", "--offices", "1")
