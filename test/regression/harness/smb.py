"""The SMB users of a local cluster, and opens that several of them make."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import capture_status
from harness.smb2client import SMBError

SMB_FLAGS = ("--smb", "--smb-users", "3", "--rtt", "100ms")
ALICE_SID = "S-1-5-21-1818583411-1701213043-1-123002"
BOB_SID = "S-1-5-21-1818583411-1701213043-1-123004"
CAROL_SID = "S-1-5-21-1818583411-1701213043-1-123006"
CAROL = "user2"


def open_concurrently(sessions, path, **options):
    """Opens path in all sessions at the same time. Returns a File or a status name for each."""
    with ThreadPoolExecutor() as executor:
        return list(executor.map(lambda session: capture_status(session.open_file, path, **options), sessions))


def retry_while_refused(call, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return call()
        except SMBError as error:
            if error.name not in ("SHARING_VIOLATION", "MEDIA_WRITE_PROTECTED") or time.monotonic() > deadline:
                raise
            time.sleep(0.3)
