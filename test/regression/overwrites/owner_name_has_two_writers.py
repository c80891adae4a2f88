"""A cut-off office without the lease opens, saves and removes an existing file that is open in another office.

The file's name starts with "~$". The lease term is the default. With --control the name is an ordinary one.
"""

import os

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import run_scenario
from harness.files import summarize_files
from harness.processes import switch_user


def check_exclusion(cluster):
    os.umask(0)
    name = "budget.xlsx" if IS_CONTROL else "~$budget.xlsx"
    holder_path, other_path = (cluster.get_mount(office) / "site" / name for office in ("office1", "office0"))
    holder_path.parent.mkdir()
    holder_path.write_bytes(b"base")
    cluster.wait_committed()
    other_path.read_bytes()
    with switch_user(21001):
        descriptor = os.open(holder_path, os.O_RDWR)
    os.pwrite(descriptor, os.pread(descriptor, 100, 0) + b"+holder", 0)
    os.fsync(descriptor)
    cluster.wait_committed()
    other_path.read_bytes()
    cluster.cut_and_disconnect("office0")
    with switch_user(21002):
        error = capture_errno(other_path.write_bytes, b"cut-off office")
    print(f"write-open in the cut-off office while office1 has the file open: {error or 'succeeded'}, expected EROFS")
    cluster.heal_link("office0")
    cluster.wait_for_status("office0", "connected", True)
    os.close(descriptor)
    visible, listed = cluster.collect_kept_contents("site")
    print(f"files={summarize_files(visible)} listed_copies={listed}")
    return error is None


run_scenario(check_exclusion, "--hubs", "3", "--shards", "16", "--cache-size", "512MiB", "--offices", 2, "--rtt", "20ms")
