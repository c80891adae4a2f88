"""Alice watches a directory recursively over SMB, and receives a name that Bob creates beneath his private subdirectory.

Bob uses SMB in her office, or in another office after hers has listed the subdirectory. With --control her watch is not recursive.
"""

import os
import struct
import time

from harness.checks import IS_CONTROL, capture_status, require_condition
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
        os.chmod(cluster.get_path(office, f"{site}/hr"), 0o700)
        cluster.wait_committed()
        time.sleep(3)
        os.listdir(cluster.get_path(0, f"{site}/hr/dismissals"))
        require_condition(capture_status(alice.list_directory, f"{site}\\hr") == "ACCESS_DENIED", "alice may list hr")
        directory = alice.open_file(site, ACCESS_READ, options=OPTION_DIRECTORY)
        body = struct.pack("<HHI16sII", 32, not IS_CONTROL, 4096, directory.file_id, FILTER_FILE_NAME, 0)
        request = alice.connection.send_request(CHANGE_NOTIFY, body, alice)
        time.sleep(1)
        bob.write_file(f"{site}\\hr\\dismissals\\carol.docx", b"letter")
        cluster.wait_committed()
        response, _ = call_with_timeout(capture_status, 5, request.get_result)
        if isinstance(response, bytes) and "carol.docx".encode("utf-16-le") in response:
            violations.append(f"alice has received hr\\dismissals\\carol.docx, which bob created in office{office}")
    return violations


run_scenario(check_notifications, *SMB_FLAGS)
