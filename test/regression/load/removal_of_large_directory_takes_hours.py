"""`rm -r` of another office's directory must take its leases ahead, whatever its size.

Above 10,000 entries, GNU rm, chmod and find visit a directory in the order of its inode numbers. The directory has 20,000 files,
and the script counts those that `rm -r` removes in 40 s. With --control it has 10,000.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario

FILE_COUNT, TIMEOUT_SECONDS, MIN_FILES_PER_SECOND = 10_000 if IS_CONTROL else 20_000, 40, 30


def create_file(path):
    with open(path, "wb") as file:
        file.write(b"tile")


def check_removal(cluster):
    os.mkdir(cluster.get_path(0, "tiles"))
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(create_file, (cluster.get_path(0, f"tiles/tile{index:05}.png") for index in range(FILE_COUNT))))
    cluster.wait_committed(150)
    cluster.run_dev("link", "office1", "--rtt", "250ms")
    time.sleep(5)
    os.listdir(directory := cluster.get_path(1, "tiles"))
    start_time = time.monotonic()
    subprocess.run(["timeout", str(TIMEOUT_SECONDS), "rm", "-r", directory], check=False)
    elapsed_seconds = time.monotonic() - start_time
    removed_count = FILE_COUNT - (len(os.listdir(directory)) if os.path.exists(directory) else 0)
    rate = removed_count / elapsed_seconds
    print(f"rm -r removed {removed_count} of {FILE_COUNT} files in {elapsed_seconds:.0f} s")
    return [f"{rate:.1f} files a second, or {FILE_COUNT / rate / 60:.0f} minutes for all at that rate"] if rate < MIN_FILES_PER_SECOND else []


run_scenario(check_removal, "--rtt", "30ms")
