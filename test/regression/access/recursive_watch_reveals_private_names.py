"""Alice watches a directory recursively over SMB. She must not receive the names in a subdirectory that she may not list or search.

With --control her watch is not recursive.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import call_with_timeout, run_shell
from harness.smb2client import ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY


def check_notifications(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for office in (0, 1):
        alice.make_directory(site := f"site{office}")
        cluster.wait_committed()
        time.sleep(1)
        run_shell(f"mkdir -m 700 {site}/hr; mkdir {site}/hr/dismissals", cluster.get_path(office))
        cluster.wait_committed()
        time.sleep(3)
        directory = alice.open_file(site, ACCESS_READ, options=OPTION_DIRECTORY)
        request = alice.connection.send_request(CHANGE_NOTIFY, struct.pack("<HHI16sII", 32, not IS_CONTROL, 4096, directory.file_id, 0x1F, 0), alice)
        time.sleep(1)
        run_shell(f"echo letter > {site}/hr/dismissals/carol.docx", cluster.get_path(office))
        response, _ = call_with_timeout(capture_status, 5, request.get_result)
        require_condition(capture_status(alice.list_directory, f"{site}\\hr") == "ACCESS_DENIED", "alice may list hr")
        if isinstance(response, bytes) and "carol.docx".encode("utf-16-le") in response:
            violations.append(f"alice has received hr\\dismissals\\carol.docx, which a program in office{office} created")
    return violations


run_scenario(check_notifications, "--smb")
