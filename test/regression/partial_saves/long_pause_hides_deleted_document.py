"""A save pauses for 13 s between the deletion and the creation. With --control it pauses for 0.2 s.

Other offices may find the document missing after 9 s, as all users of one file server do at once. They must then get the new version.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.processes import switch_user
from harness.versions import restore_each_version


def check_stalled_save(cluster):
    os.umask(0)
    path, other_path = (cluster.get_mount(office) / "site" / "plan.dwg" for office in ("office0", "office1"))
    path.parent.mkdir()
    path.write_bytes(b"base")
    cluster.wait_committed()
    time.sleep(2)
    results = []
    with switch_user(21001):
        path.read_bytes()
        path.unlink()
    start_time = time.monotonic()
    while time.monotonic() - start_time < (0.2 if IS_CONTROL else 13):
        results.append((capture_error(other_path.read_bytes), time.monotonic() - start_time))
        time.sleep(0.05)
    with switch_user(21001):
        path.write_bytes(b"saved")
    cluster.wait_committed()
    violations = [f"office1 reads {result} after {seconds:.1f} s" for result, seconds in results if result != b"base" and (result != "ENOENT" or seconds < 9)]
    if (tree := cluster.read_tree(1, "site")) != {"plan.dwg": b"saved"}:
        violations.append(f"office1 has {tree}")
    return violations + ["the previous version is lost"] * (b"base" not in restore_each_version(cluster, 1, "site/plan.dwg"))


run_scenario(check_stalled_save, "--hubs", "3", "--shards", "16", "--cache-size", "512MiB", "--offices", 2, "--rtt", "20ms")
