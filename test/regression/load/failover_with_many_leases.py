"""An office that holds about 25,000 leases fails over on a working, idle link of 2 Mbit/s.

The new primary must connect to the hub, and its saves must commit. --control creates a tenth of the drawings.
The environment variables DRAWING_COUNT, LINK_RATE and OTHER_TRAFFIC replace the defaults.
DRAWING_COUNT=66000 LINK_RATE=20Mbit gives the same result, and needs about five minutes.
"""

import os
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from harness.checks import IS_CONTROL, run_script, wait_until
from harness.cluster import start_cluster
from harness.processes import run_with_timeout

DRAWING_COUNT = int(os.environ.get("DRAWING_COUNT", 8400))  # the office also holds the two owner files of each
LINK_FLAGS = ["--link-rate", os.environ.get("LINK_RATE", "2Mbit"), "--rtt", "100ms", "--other-traffic", os.environ.get("OTHER_TRAFFIC", "0Mbit")]
DIRECTORY_COUNT = 200
RECONNECT_TIMEOUT_SECONDS = 60


def create_drawings(directory, file_count):
    os.mkdir(directory)
    for index in range(file_count):
        with open(f"{directory}/HDG-2027-A-{index:05} Ground floor plan rev C.dwg", "wb") as file:
            file.write(b"drawing")


def check_failover():
    with start_cluster("--shards", "16", "--offices", "1", "--hubs", "1", "--rtt", "2ms", "--link-rate", "1000Mbit") as cluster:
        mount = cluster.get_mount("office0")
        with ProcessPoolExecutor(8) as executor:
            directories = [mount / f"project{index}" for index in range(DIRECTORY_COUNT)]
            list(executor.map(create_drawings, directories, repeat(DRAWING_COUNT // DIRECTORY_COUNT // (10 if IS_CONTROL else 1))))
        cluster.wait_committed(90)
        time.sleep(6)  # the directory leases return, and the leases of the names stay
        cluster.run_dev("link", "office0", *LINK_FLAGS)
        cluster.wait_committed()
        print("lease_count:", cluster.get_primary_status("office0")["lease_count"], "link:", *LINK_FLAGS)
        cluster.run_dev("kill", "office0-a")
        cluster.run_dev("start", "office0-a", "--no-wait")
        if not wait_until(lambda: cluster.get_office_status("office0")["serving"], 30):
            raise RuntimeError("no filer serves 30 s after the failover")
        start, bytes_before = time.monotonic(), cluster.get_office_status("office0")["wan_bytes_down"]
        is_connected = wait_until(lambda: cluster.get_office_status("office0")["connected"], RECONNECT_TIMEOUT_SECONDS, 0.5)
        elapsed, downloaded = time.monotonic() - start, cluster.get_office_status("office0")["wan_bytes_down"] - bytes_before
        print(f"connected={is_connected} after {elapsed:.0f} s; downloaded {downloaded / 1e6:.1f} MB ({downloaded * 8 / 1e6 / elapsed:.1f} Mbit/s)")
        path = f"{mount}/project0/HDG-2027-A-00000 Ground floor plan rev C.dwg"
        print("write-open of a leased drawing:", run_with_timeout(f"dd if=/dev/zero 'of={path}' bs=1 count=1 conv=notrunc status=none", 10))
        if not is_connected:
            print("a new file:", run_with_timeout(f"dd if=/dev/zero of={mount}/project1/note.txt bs=1 count=1 status=none", 10))
            time.sleep(5)
            print("uncommitted_count after 5 s:", cluster.get_primary_status("office0")["uncommitted_count"])
            cluster.run_dev("link", "office0", "--link-rate", "1000Mbit", "--rtt", "2ms", "--other-traffic", "0Mbit")
            print("connected once the link has 1 Gbit/s:", wait_until(lambda: cluster.get_office_status("office0")["connected"], 20))
        return not is_connected


if __name__ == "__main__":
    run_script(check_failover)
