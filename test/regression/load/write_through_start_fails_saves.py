"""When the standby dies while many changes without file bytes are uncommitted, saves fail with EROFS on a working link.

16,000 empty files are created during an outage. The link (250 ms, 50 Mbit/s) returns, and then the standby is killed.
Saves through a handle that was open throughout must wait and succeed. --control creates 16 files.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import write_file
from harness.processes import call_with_timeout

DIRECTORY_COUNT = 16


def run_case(cluster):
    cluster.start(*DISK_FAULT_FLAGS, "--offices", "1", "--shards", "4")
    mount = cluster.get_mount()
    write_file(mount / "plan.dwg", b"base")
    descriptor = os.open(mount / "plan.dwg", os.O_RDWR)
    os.read(descriptor, 100)
    for index in range(DIRECTORY_COUNT):
        (mount / f"d{index}").mkdir()
    require_condition(cluster.try_wait_committed(), "the initial files did not commit")
    cluster.run_dev("link", "office0", "--rtt", "250ms", "--link-rate", "50Mbit")
    cluster.run_dev("cut", "office0")

    def create_files(directory_index):
        for index in range(1 if IS_CONTROL else 1000):
            (mount / f"d{directory_index}" / f"{index:04d}-{'survey-point-' * 12}.dat").write_bytes(b"")

    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        list(executor.map(create_files, range(DIRECTORY_COUNT)))
    cluster.run_dev("heal", "office0")
    status = cluster.get_filer_status("office0-a")
    require_condition(status["connected"] and status["mode"] == "paired", f"unexpected status {status}")
    print("uncommitted changes when the standby is killed:", status["uncommitted_count"])
    cluster.run_dev("kill", "office0-b")
    time.sleep(0.5)  # a save that starts before the primary notices the death only waits

    def save_through_handle():
        os.ftruncate(descriptor, 0)
        os.pwrite(descriptor, os.urandom(100), 0)
        os.fsync(descriptor)

    start_time, errors = time.monotonic(), []
    while time.monotonic() - start_time < 60:
        _, error = call_with_timeout(save_through_handle, 60)
        status = cluster.get_filer_status("office0-a")
        print(f"{time.monotonic() - start_time:4.1f} s: save {error or 'succeeded'}, mode={status['mode']} connected={status['connected']}")
        if error is None:
            break
        errors.append(error)
        time.sleep(1)
    return bool(errors)


run_scenario(run_case, starts_cluster=False)
