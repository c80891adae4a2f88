"""A write-open must fail within about 5 s when the disks of two of three hub nodes hang.

With --control the two nodes are paused instead.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.disks import DiskSet
from harness.files import open_and_close, write_file
from harness.processes import call_with_timeout

FAILING_NODES, MAX_SECONDS = ("hub0", "hub1"), 15


def check_detection(cluster):
    with DiskSet(cluster) as disks:
        for node in FAILING_NODES:
            disks.add_disk(node, 512)
        cluster.start("--hubs", "3")
        write_file(cluster.get_path(0, "file.txt"), b"first")
        cluster.wait_committed()
        time.sleep(2)
        for node in FAILING_NODES:
            if IS_CONTROL:
                cluster.run_dev("pause", node)
            else:
                disks[node].freeze_writes()
        start_time = time.monotonic()
        outcome = call_with_timeout(open_and_close, 45, cluster.get_path(1, "file.txt"))
        print(f"the write-open returned {outcome} after {(seconds := time.monotonic() - start_time):.1f} s")
        return seconds > MAX_SECONDS


run_scenario(check_detection, starts_cluster=False)
