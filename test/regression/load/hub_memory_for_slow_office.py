"""The hub's memory for the unsent responses of one office has no bound in bytes.

One ordinary user lists a directory in .snapshots from 128 threads that retry after an error. The link has 10 Mbit/s.
The script stops when the hub has grown by GROWTH_LIMIT_BYTES. With --control the user has one thread.
"""

import os
import threading
import time

from harness.checks import IS_CONTROL, capture_error, run_script
from harness.cluster import start_cluster
from harness.processes import ALICE_UID, Program, call_as

FILE_COUNT, GROWTH_LIMIT_BYTES, DURATION_SECONDS = 1000, 2 << 30, 110
THREAD_COUNT = int(os.environ.get("THREAD_COUNT", 128))


def create_files(directory):
    os.mkdir(directory)
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{directory}/part{index}.dwg", os.O_CREAT | os.O_WRONLY, 0o666)
        os.setxattr(descriptor, "user.comment", os.urandom(1000))
        os.close(descriptor)


def retry_listing(path):
    while isinstance(capture_error(os.listdir, path), str):
        time.sleep(0.1)


def start_listings(paths):
    for path in paths:
        threading.Thread(target=retry_listing, args=(path,), daemon=True).start()


def count_threads():
    return threading.active_count() - 1


def get_resident_bytes(process_id):
    with open(f"/proc/{process_id}/status") as file:
        return next(int(line.split()[1]) << 10 for line in file if line.startswith("RssAnon"))


def check_memory():
    with start_cluster("--link-rate", "1Gbit") as cluster:
        call_as(0, create_files, cluster.get_path(0, "site"))
        cluster.wait_committed()
        first_second = int(time.time()) + 1
        time.sleep(6)
        cluster.run_command("dev", "link", "office1", "--link-rate", "10Mbit")
        hub_pid = cluster.get_node_status("hub0")["process_id"]
        initial_bytes, user, start_time = get_resident_bytes(hub_pid), Program(ALICE_UID), time.monotonic()
        user.call(start_listings, [
            cluster.get_path(1, time.strftime("site/.snapshots/@GMT-%Y.%m.%d-%H.%M.%S", time.gmtime(first_second + index % 4)))
            for index in range(1 if IS_CONTROL else THREAD_COUNT)
        ])
        growth_bytes = report_time = 0
        while (elapsed := time.monotonic() - start_time) < DURATION_SECONDS and growth_bytes < GROWTH_LIMIT_BYTES and user.call(count_threads):
            growth_bytes = get_resident_bytes(hub_pid) - initial_bytes
            if elapsed >= report_time or growth_bytes >= GROWTH_LIMIT_BYTES:
                report_time += 10
                print(f"{elapsed:.0f} s: hub_growth={growth_bytes >> 20} MiB waiting_threads={user.call(count_threads)} connected={cluster.get_office_status(1)['connected']}")
            time.sleep(0.2)
        return growth_bytes >= GROWTH_LIMIT_BYTES


run_script(check_memory)
