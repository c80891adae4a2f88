"""An SMB client's ordinary close is taken for a disconnect: the document keeps its old contents, and the save becomes a conflict copy.

Every write has been answered. A read is outstanding at the close, so Samba defers the close, and meanwhile serves an ECHO as root.
With --control, the client sends no ECHO.
"""

import struct

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import CLOSE, OVERWRITE_IF, READ

ECHO = 13
CONTENT = b"new" * 300_000


def save_with_outstanding_read(session, path):
    """Returns the status of the close."""
    connection, file = session.connection, session.open_file(path, disposition=OVERWRITE_IF)
    file.write(CONTENT)
    read_body = struct.pack("<HBBIQ16sIIIHHx", 49, 80, 0, len(CONTENT), 0, file.file_id, 0, 0, 0, 0, 0)
    read_request = connection.send_request(READ, read_body, session, len(CONTENT))
    close_request = connection.send_request(CLOSE, struct.pack("<HHI16s", 24, 0, 0, file.file_id), session)
    if not IS_CONTROL:
        session.call(ECHO, struct.pack("<HH", 4, 0))
    read_request.get_result()
    return capture_status(lambda: close_request.get_result() and "SUCCESS")


def check_saves(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for index in range(5):
        path = f"plan{index}.dwg"
        alice.write_file(path, b"old")
        status = save_with_outstanding_read(alice, path)
        cluster.wait_committed()
        if (content := alice.read_file(path)) != CONTENT:
            violations.append(f"{path} has {content[:9]!r} after a close with the status {status}")
    print("names:", sorted(alice.list_directory("")))
    return violations


run_scenario(check_saves, "--smb", "--offices", "1")
