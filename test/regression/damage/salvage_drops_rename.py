"""A rename, a deletion and an extended attribute are undone if only a returning filer has them.

They are made while the link is cut. The standby loses its disk and the primary goes down; the link returns, and the empty
standby takes over. Then the primary returns. With --control it returns first.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import write_file
from harness.takeover import start_filers_in_order

FIRST, SECOND = "office0-a", "office0-b"


def check_changes(cluster):
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    for name in ("draft.txt", "deleted.txt", "tagged.txt"):
        write_file(local / name, name.encode())
    cluster.wait_committed()
    cluster.cut_link(0)
    os.rename(local / "draft.txt", local / "issued.txt")
    os.unlink(local / "deleted.txt")
    os.setxattr(local / "tagged.txt", "user.state", b"approved")
    cluster.run_dev("kill", FIRST)
    cluster.run_dev("wipe", SECOND)
    start_filers_in_order(cluster, (FIRST, SECOND) if IS_CONTROL else (SECOND, FIRST))
    cluster.wait_committed()
    names, xattr_names = sorted(os.listdir(remote)), os.listxattr(remote / "tagged.txt")
    print(f"office1: {names}, extended attributes of tagged.txt: {xattr_names}")
    return names != ["issued.txt", "tagged.txt"] or "user.state" not in xattr_names


run_scenario(check_changes, *DISK_FAULT_FLAGS)
