"""Alice's recursive watch receives a name that a local program creates in a directory that she may search but not list.

With --control that directory has mode 0700.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import BOB_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ, CHANGE_NOTIFY, OPTION_DIRECTORY


def check_notifications(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    for case in ("acl", "mode"):
        bob.make_directory(case)
        bob.make_directory(f"{case}/hr")
        if case == "acl":
            bob.set_dacl(f"{case}/hr", [(0, 3, ACCESS_ALL, BOB_SID)])
        if IS_CONTROL or case == "mode":
            run_shell(f"chmod {700 if IS_CONTROL else 711} {case}/hr", cluster.get_mount(0))
        require_condition(capture_status(alice.list_directory, f"{case}/hr") == "ACCESS_DENIED", f"alice may list {case}/hr")
        directory = alice.open_file(case, ACCESS_READ, options=OPTION_DIRECTORY)
        time.sleep(1)
        request = alice.connection.send_request(CHANGE_NOTIFY, struct.pack("<HHI16sII", 32, 1, 4096, directory.file_id, 0x1, 0), alice)
        time.sleep(1)
        run_shell(f"echo letter > {case}/hr/dismissal.docx", cluster.get_mount(0))
        response = capture_status(request.get_result, 0, 5)
        if isinstance(response, bytes) and "dismissal.docx".encode("utf-16-le") in response:
            violations.append(f"alice has received {case}/hr/dismissal.docx")
    return violations


run_scenario(check_notifications, "--smb")
