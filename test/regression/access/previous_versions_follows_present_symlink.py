"""After the symlink `current` gets another target, Previous Versions serves that target's file as the earlier current/plan.dwg.

With --control the symlink keeps its target.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time, read_file
from harness.processes import run_shell


def check_previous_version(cluster):
    run_shell("mkdir -p site/rev1 site/rev2; cd site; echo issued > rev1/plan.dwg; echo draft > rev2/plan.dwg; ln -s rev1 current", cluster.get_path(0))
    cluster.wait_committed()
    instant = mark_time()
    if not IS_CONTROL:
        run_shell("ln -sfn rev2 site/current", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(1)
    contexts = [(b"TWrp", struct.pack("<Q", (int(instant.timestamp()) + 11644473600) * 10**7))]
    expected = read_file(cluster.get_path(1, f"site/.snapshots/{format_snapshot(instant)}/current/plan.dwg"))
    result = capture_error(cluster.connect_user(1, "bob").read_file, "site/current/plan.dwg", contexts=contexts)
    print(f"site/current/plan.dwg at {instant}: {expected!r} on the mount, {result!r} over SMB")
    return result != expected


run_scenario(check_previous_version, "--smb")
