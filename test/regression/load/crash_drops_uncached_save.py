"""A save that has just committed must stay readable in its office after both filers crash in an outage.

An uploaded chunk reaches the cache after its commit. The script holds it in memory by freezing the caches' file systems.
With --control they are not frozen, and with --terminate the filers get SIGTERM instead of SIGKILL.
"""

import os
import signal
import sys
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.disks import DiskSet, LoopDisk
from harness.files import read_file, write_file
from harness.processes import try_call_as

FILERS = ("office0-a", "office0-b")


def check_save(cluster):
    with DiskSet(cluster) as disks:
        for node in FILERS:
            disks.disks[node] = LoopDisk(cluster.work_directory / f"{node}.img", cluster.get_data_directory(node) / "content/cache", 512)
        cluster.start()
        cluster.wait_paired(0)
        for node in () if IS_CONTROL else FILERS:
            disks[node].freeze_writes()
        data = os.urandom(3 << 20)
        write_file(cluster.get_path(0, "plan.bin"), data)
        cluster.try_wait_committed(10)
        cluster.cut_link(0)
        process_ids = [cluster.get_node_status(node)["process_id"] for node in FILERS]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGTERM if "--terminate" in sys.argv else signal.SIGKILL)
        time.sleep(3)
        for node in FILERS:
            disks[node].thaw_writes()
        require_condition(wait_until(lambda: not any(os.path.exists(f"/proc/{process_id}") for process_id in process_ids), 30), "a filer still runs")
        for node in FILERS:
            cluster.run_dev("start", node)
        cluster.wait_serving(0)
        actual = try_call_as(0, read_file, cluster.get_path(0, "plan.bin"))
        return [f"the read returned {actual[:20]!r}"] * (actual != data)


run_scenario(check_save, starts_cluster=False)
