"""A share excludes office1. Alice watches the directory above it there, recursively over SMB, and receives the name of a new file in the share.

With --control her watch is not recursive.
"""

import os
import struct
import time

from harness.checks import IS_CONTROL, capture_errno, capture_status, require_condition, wait_until
from harness.cluster import run_scenario
from harness.processes import call_with_timeout, run_shell
from harness.smb2client import ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY


def check_notifications(cluster):
    run_shell("mkdir -p site/hr", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(1, "alice")
    alice.list_directory("site\\hr")
    cluster.run_in_office(0, "share", "add", "site/hr", "HR", "--offices", "office0")
    require_condition(wait_until(lambda: capture_errno(os.listdir, cluster.get_path(1, "site/hr")), 60), "office1 may list the share after 60 s")
    directory = alice.open_file("site", ACCESS_READ, options=OPTION_DIRECTORY)
    request = alice.connection.send_request(CHANGE_NOTIFY, struct.pack("<HHI16sII", 32, not IS_CONTROL, 4096, directory.file_id, 0x1, 0), alice)
    time.sleep(1)
    run_shell("echo letter > site/hr/carol.docx", cluster.get_path(0))
    cluster.wait_committed()
    response, _ = call_with_timeout(capture_status, 5, request.get_result)
    return ["alice has received hr\\carol.docx"] * (isinstance(response, bytes) and "carol.docx".encode("utf-16-le") in response)


run_scenario(check_notifications, "--smb")
