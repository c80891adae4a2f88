"""With Samba 4.22, the deletion of a file with a named stream has no effect if the user may not write the file with that name in the root.

With --control the deleted file has no stream.
"""

import os
from pathlib import Path

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.files import write_file
from harness.smb import SMB_FLAGS


def check_deletion(cluster):
    alice = cluster.connect_user(0, "alice")
    write_file(cluster.get_path(0, "notes.txt"), b"root file")
    os.chmod(cluster.get_path(0, "notes.txt"), 0o644)
    alice.make_directory("site")
    alice.write_file("site/notes.txt", b"notes")
    if not IS_CONTROL:
        alice.write_file("site/notes.txt:s", b"stream")
    status = capture_status(alice.delete_file, "site/notes.txt")
    return [f"the deletion gives {status or 'success'}, and the file stays"] if alice.list_directory("site") else []


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
run_scenario(check_deletion, *SMB_FLAGS)
