"""The deletion of a named stream is accepted and has no effect, while another office has the file open or this one is cut off.

The deletion of the file itself is refused at its open in both cases. With --control, the file is open only for reading, and the link works.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_DELETE, ACCESS_READ, ACCESS_READ_ATTRIBUTES, ACCESS_READ_WRITE


def check_deletion(session, path):
    """Returns the violations. Programs do not get the status of the close."""
    file = capture_status(session.open_file, path, ACCESS_DELETE | ACCESS_READ_ATTRIBUTES)
    if isinstance(file, str):
        print(f"the open of {path} gives {file}")
        return []
    request_status, close_status = capture_status(file.set_delete_on_close), capture_status(file.close)
    content = capture_status(session.read_file, path)
    print(f"{path}: deletion {request_status or 'SUCCESS'}, close {close_status or 'SUCCESS'}, then {content!r}")
    return [f"{path} exists after its deletion"] if request_status is None and isinstance(content, bytes) else []


def check_streams(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    for path in ("open.dwg", "open.dwg:Zone.Identifier", "cut.dwg", "cut.dwg:Zone.Identifier"):
        bob.write_file(path, b"contents")
    cluster.wait_committed()
    time.sleep(1)
    alice.list_directory("")
    with bob.open_file("open.dwg", ACCESS_READ if IS_CONTROL else ACCESS_READ_WRITE):
        violations = check_deletion(alice, "open.dwg:Zone.Identifier")
    if not IS_CONTROL:
        cluster.cut_link(0)
    return violations + check_deletion(alice, "cut.dwg:Zone.Identifier")


run_scenario(check_streams, "--smb")
