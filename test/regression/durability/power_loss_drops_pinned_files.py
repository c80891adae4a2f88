"""An office's power fails, and its link stays down when the filers are back. Files that were pinned long before are unreadable.

Reading other files makes the cache evict slabs. It copies their pinned chunks to a new slab, which it does not fsync, and deletes
the old one. With --control both filers are killed at the same moment, but keep their power.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, wait_until
from harness.cluster import run_scenario
from harness.disks import DiskSet
from harness.files import MIB, read_file, write_file

FILERS = ("office0-a", "office0-b")
FILE_COUNT, OTHER_FILE_COUNT = 24, 60


def fsync_cache(cluster):
    """Does what the kernel's writeback does within a minute."""
    for node in FILERS:
        directory = cluster.get_data_directory(node) / "content/cache"
        for path in (*directory.iterdir(), directory):
            descriptor = os.open(path, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)


def check_pinned_files(cluster):
    with DiskSet(cluster) as disks:
        for node in FILERS:
            disks.add_disk(node, 600)
        cluster.start("--rtt", "10ms", "--link-rate", "1Gbit", "--cache-size", "64MiB")
        pinned = {f"library/part{index}.dwg": os.urandom(400_000) for index in range(FILE_COUNT)}
        for directory in ("library", "project"):
            os.mkdir(cluster.get_path(0, directory))
        for index, (path, content) in enumerate(pinned.items()):
            write_file(cluster.get_path(0, path), content)
            write_file(cluster.get_path(0, f"project/sheet{index}.dwg"), os.urandom(MIB))
            cluster.wait_committed()
        cluster.run_in_office(0, "pin", "/library")
        require_condition(wait_until(lambda: "complete" in cluster.run_in_office(0, "pins").stdout, 30), "the pin is not complete")
        time.sleep(5)
        fsync_cache(cluster)
        for index in range(OTHER_FILE_COUNT):
            write_file(cluster.get_path(0, f"project/model{index}.dwg"), os.urandom(MIB))
            time.sleep(0.1)
        cluster.wait_committed()
        time.sleep(6)  # ext4 commits its journal each 5 s.
        print(cluster.run_in_office(0, "pins").stdout)
        cluster.run_dev("cut", "office0")
        if IS_CONTROL:
            for node in FILERS:
                cluster.run_dev("kill", node)
        else:
            disks.cut_power(*FILERS)
        for node in FILERS:
            cluster.run_dev("start", node, "--no-wait")
        cluster.wait_serving(0)
        cluster.wait_paired(0)
        results = {path: capture_error(read_file, cluster.get_path(0, path)) for path in pinned}
        failures = [result if isinstance(result, str) else "wrong contents" for path, result in results.items() if result != pinned[path]]
        return [f"{len(failures)} of {FILE_COUNT} pinned files are unreadable: {set(failures)}"] * bool(failures)


run_scenario(check_pinned_files, starts_cluster=False)
