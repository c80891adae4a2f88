"""An SMB deletion commits a version without the file's named streams, so the restore of the deleted file has none.

Samba 4.22 does so only if the share's root has a file of the same name. With --control the file is deleted on the mount.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario


def check_restore(cluster):
    alice = cluster.connect_user(0, "alice")
    alice.make_directory("site")
    alice.write_file("plan.dwg", b"unrelated file")
    alice.write_file("site/plan.dwg", b"drawing")
    alice.write_file("site/plan.dwg:notes", b"stream")
    cluster.wait_committed()
    time.sleep(3)
    if IS_CONTROL:
        os.unlink(cluster.get_path(0, "site/plan.dwg"))
    else:
        alice.delete_file("site/plan.dwg")
    cluster.wait_committed()
    print(cluster.run_in_office(0, "history", "/site/plan.dwg").stdout)
    versions = cluster.query_office(0, "history", "/site/plan.dwg")["versions"]
    last_version = next(version for version in versions if version["kind"] == "file")
    cluster.run_in_office(0, "restore", "/site/plan.dwg", "--version", str(last_version["version"]))
    stream = capture_status(alice.read_file, "site/plan.dwg:notes")
    return [] if stream == b"stream" else [f"the stream of the restored file gives {stream!r}"]


run_scenario(check_restore, "--smb")
