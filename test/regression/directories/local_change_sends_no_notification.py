"""An SMB client that watches a directory is not notified of a file that a program on its own filer creates.

With --control the program runs in the other office.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import call_with_timeout, run_shell
from harness.smb2client import ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY


def check_notification(cluster):
    alice = cluster.connect_user(0, "alice")
    alice.make_directory("site")
    cluster.wait_committed()
    alice.list_directory("site")
    directory = alice.open_file("site", ACCESS_READ, options=OPTION_DIRECTORY)
    request = alice.connection.send_request(CHANGE_NOTIFY, struct.pack("<HHI16sII", 32, 0, 4096, directory.file_id, 0x1F, 0), alice)
    time.sleep(1)
    run_shell("echo plot > site/plan.pdf", cluster.get_path(1 if IS_CONTROL else 0), 61002)
    _, error = call_with_timeout(capture_status, 6, request.get_result)
    print("notification:", error or "received")
    return error is not None


run_scenario(check_notification, "--smb")
