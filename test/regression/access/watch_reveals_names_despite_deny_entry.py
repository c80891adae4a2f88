"""Alice's recursive watch receives names from a directory whose ACL admits Everyone, but has a deny entry for her.

With --control the ACL excludes her by admitting only Bob.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY

ACL = [(0, 3, ACCESS_ALL, BOB_SID)] if IS_CONTROL else [(1, 3, ACCESS_ALL, ALICE_SID), (0, 3, ACCESS_ALL, "S-1-1-0")]


def check_notifications(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    bob.make_directory("project")
    bob.make_directory("project/hr")
    bob.set_dacl("project/hr", ACL)
    require_condition(capture_status(alice.list_directory, "project/hr") == "ACCESS_DENIED", "alice may list project/hr")
    directory = alice.open_file("project", ACCESS_READ, options=OPTION_DIRECTORY)
    time.sleep(1)
    request = alice.connection.send_request(CHANGE_NOTIFY, struct.pack("<HHI16sII", 32, 1, 4096, directory.file_id, 0x1, 0), alice)
    time.sleep(1)
    run_shell("echo letter > project/hr/dismissal.docx", cluster.get_mount(0))
    response = capture_status(request.get_result, 0, 5)
    if isinstance(response, bytes) and "dismissal.docx".encode("utf-16-le") in response:
        violations.append("alice has received project/hr/dismissal.docx")
    return violations


run_scenario(check_notifications, "--smb")
