"""Alice's recursive watch is told of a file that Bob creates beneath his private subdirectory, as on one Samba server.

She can neither list that subdirectory nor read the file. Bob uses SMB in her office, or in another office after hers has listed the subdirectory.
With --control the subdirectory is public, and she can do both.
"""

import os
import struct
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import call_with_timeout
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY

FILTER_FILE_NAME = 1


def check_notifications(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for office in (0, 1):
        bob, site = cluster.connect_user(office, "bob"), f"site{office}"
        for path in (site, f"{site}\\hr", f"{site}\\hr\\dismissals"):
            bob.make_directory(path)
        os.chmod(cluster.get_path(office, f"{site}/hr"), 0o777 if IS_CONTROL else 0o700)
        cluster.wait_committed()
        time.sleep(3)
        os.listdir(cluster.get_path(0, f"{site}/hr/dismissals"))
        directory = alice.open_file(site, ACCESS_READ, options=OPTION_DIRECTORY)
        body = struct.pack("<HHI16sII", 32, True, 4096, directory.file_id, FILTER_FILE_NAME, 0)
        request = alice.connection.send_request(CHANGE_NOTIFY, body, alice)
        time.sleep(1)
        bob.write_file(f"{site}\\hr\\dismissals\\carol.docx", b"letter")
        cluster.wait_committed()
        response, _ = call_with_timeout(capture_status, 5, request.get_result)
        if response != "NOTIFY_ENUM_DIR" and not (isinstance(response, bytes) and "carol.docx".encode("utf-16-le") in response):
            violations.append(f"{site}: the watch returns {response}, expected the name or NOTIFY_ENUM_DIR")
        path = f"{site}/hr/dismissals/carol.docx"
        results = [capture_status(alice.list_directory, f"{site}/hr/dismissals"), capture_status(alice.read_file, path)]
        if [result == "ACCESS_DENIED" for result in results] != [not IS_CONTROL] * 2:
            violations.append(f"{site}: alice's listing and read return {results}")
        if (content := bob.read_file(path)) != b"letter":
            violations.append(f"{site}: bob reads {content}")
    return violations


run_scenario(check_notifications, *SMB_FLAGS)
