"""After the symlink `current` gets another target, Previous Versions serves the earlier target's file as the earlier current/plan.dwg, or refuses.

With --control the symlink keeps its target, and a refusal is wrong.
"""

import struct
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time, read_file
from harness.processes import run_shell


def check_previous_version(cluster):
    run_shell("mkdir -p site/rev1 site/rev2; cd site; echo issued > rev1/plan.dwg; echo draft > rev2/plan.dwg; ln -s rev1 current", cluster.get_path(0))
    run_shell("ln -s rev1 site/stable", cluster.get_path(0))
    cluster.wait_committed()
    instant = mark_time()
    if not IS_CONTROL:
        run_shell("ln -sfn rev2 site/current", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(1)
    contexts = [(b"TWrp", struct.pack("<Q", (int(instant.timestamp()) + 11644473600) * 10**7))]
    expected = read_file(cluster.get_path(1, f"site/.snapshots/{format_snapshot(instant)}/current/plan.dwg"))
    violations = [] if expected == b"issued\n" else [f"the mount serves {expected!r}"]
    for path, results in {
        "site/current/plan.dwg": [b"issued\n"] if IS_CONTROL else [b"issued\n", "ACCESS_DENIED"],
        "site/stable/plan.dwg": [b"issued\n"],
        "site/rev1/plan.dwg": [b"issued\n"],
        "site/rev2/plan.dwg": [b"draft\n"],
    }.items():
        if (result := capture_status(cluster.connect_user(1, "bob").read_file, path, contexts=contexts)) not in results:
            violations.append(f"{path} at {instant} gives {result!r} over SMB, expected one of {results}")
    return violations


run_scenario(check_previous_version, "--smb")
