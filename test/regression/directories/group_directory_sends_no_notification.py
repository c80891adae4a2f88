"""Alice watches a directory over SMB that only its owner and group may enter. She must be notified of changes in it.

NOTIFY_ENUM_DIR is a notification too: it tells the client to list the directory again. With --control everybody may enter it.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import call_with_timeout, run_shell
from harness.smb2client import ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY


def check_notifications(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for index, (office, path) in enumerate([(0, "plan.dwg"), (1, "plan.dwg"), (1, "a/b/plan.dwg")]):
        alice.make_directory(site := f"site{index}")
        run_shell(f"chmod {775 if IS_CONTROL else 770} {site}", cluster.get_path(0))
        cluster.wait_committed()
        run_shell(f"mkdir -p {site}/a/b", cluster.get_path(office))
        cluster.wait_committed()
        time.sleep(2)
        directory = alice.open_file(site, ACCESS_READ, options=OPTION_DIRECTORY)
        request = alice.connection.send_request(CHANGE_NOTIFY, struct.pack("<HHI16sII", 32, "/" in path, 4096, directory.file_id, 0x1F, 0), alice)
        time.sleep(1)
        run_shell(f"echo drawing > {site}/{path}", cluster.get_path(office))
        response, _ = call_with_timeout(capture_status, 5, request.get_result)
        if not isinstance(response, bytes) and (IS_CONTROL or response != "NOTIFY_ENUM_DIR"):
            violations.append(f"no notification of {path}, which a program in office{office} created")
    return violations


run_scenario(check_notifications, "--smb")
