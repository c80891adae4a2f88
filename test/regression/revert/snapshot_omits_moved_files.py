"""Alice moves files between subdirectories of /bridge while an administrator creates snapshots of /bridge.

Each file is beneath /bridge at every moment, so every snapshot must have it exactly once. With --control the hub has one shard.
"""

import datetime
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import format_snapshot
from harness.processes import ALICE_UID, format_result
from harness.reverts import run_and_commit

FILE_COUNT, DIRECTORY_COUNT, SNAPSHOT_COUNT = 30, 5, 15
MOVER = f"index=1; while [ ! -e $0 ]; do next=$((index % {DIRECTORY_COUNT} + 1)); mv stage$index/* stage$next; index=$next; sleep 0.5; done"


def list_file_names(root):
    return [name for _, _, names in os.walk(root) for name in names]


def list_snapshot(cluster, snapshot):
    instant = datetime.datetime.fromisoformat(snapshot["time"]).astimezone(datetime.timezone.utc)
    root = cluster.get_path(0, f"bridge/.snapshots/{format_snapshot(instant)}")
    return [name for directory_name in os.listdir(root) for name in os.listdir(os.path.join(root, directory_name))]


def check_snapshots(cluster):
    run_and_commit(cluster, ALICE_UID, f"""mkdir bridge; cd bridge; mkdir $(seq -f stage%g {DIRECTORY_COUNT})
        for index in $(seq {FILE_COUNT}); do echo $index > stage1/$index.dwg; done""", office=1)
    stop_path = cluster.work_directory / "stop"
    mover = subprocess.Popen(["sh", "-ec", MOVER, stop_path], cwd=cluster.get_path(1, "bridge"), user=ALICE_UID, group=ALICE_UID)
    try:
        snapshots = [cluster.query_office(0, "snapshot", "create", "/bridge", f"Hold {index}") for index in range(SNAPSHOT_COUNT)]
    finally:
        stop_path.touch()
        mover.wait(90)
    cluster.wait_committed(100)
    violations, incomplete_time = [], None
    with ThreadPoolExecutor(SNAPSHOT_COUNT) as executor:
        listings = list(executor.map(lambda snapshot: list_snapshot(cluster, snapshot), snapshots))
    for snapshot, names in zip(snapshots, listings):
        if len(names) != FILE_COUNT or len(set(names)) != FILE_COUNT:
            violations.append(f"{snapshot['name']!r} lacks {FILE_COUNT - len(set(names))} of {FILE_COUNT} files, and has {len(names) - len(set(names))} twice")
        if len(set(names)) < FILE_COUNT:
            incomplete_time = snapshot["time"]
    if incomplete_time:
        run_and_commit(cluster, ALICE_UID, "rm -r bridge", office=1)
        print("restore:", format_result(cluster.run_in_office(1, "restore", "/bridge", "--at", incomplete_time, check=False)))
        print("restored files:", len(set(list_file_names(cluster.get_path(1, "bridge")))))
    return violations


run_scenario(check_snapshots, "--hubs", "3", "--shards", "1" if IS_CONTROL else "16", "--hub-rtt", "30ms", "--rtt", "10ms")
