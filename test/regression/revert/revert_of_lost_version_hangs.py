"""The pack of a file's earlier version is lost. `revert` counts the file as restored, and then waits an hour for a commit that is set aside.

Afterwards `revert` and `snapshot create` fail in that office for every path. With --control the object store stays intact.
"""

import os
import subprocess

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import BOB_UID, call_as, format_result
from harness.reverts import mark_start_time


def check_revert(cluster):
    call_as(BOB_UID, write_file, cluster.get_path(0, "plan.dwg"), os.urandom(900_000))
    start_time = mark_start_time(cluster)
    packs = [path for path in (cluster.object_store / "packs").rglob("*") if path.is_file()]
    call_as(BOB_UID, write_file, cluster.get_path(0, "plan.dwg"), b"current")
    cluster.wait_committed()
    if not IS_CONTROL:
        max(packs, key=lambda path: path.stat().st_size).unlink()
    cluster.run_dev("kill", "hub0")  # its cache has the chunks
    cluster.run_dev("start", "hub0")
    violations = []
    try:
        print(format_result(cluster.run_in_office(1, "revert", "/", "--user", BOB_UID, "--since", start_time, check=False, timeout_seconds=60)))
    except subprocess.TimeoutExpired:
        violations.append("revert has not returned after 60 s")
    print(cluster.run_in_office(1, "status").stdout)
    result = cluster.run_in_office(1, "snapshot", "create", "/", "Hold", check=False)
    return violations + [f"snapshot create: {format_result(result)}"] * (result.returncode != 0)


run_scenario(check_revert, "--link-rate", "1Gbit")
