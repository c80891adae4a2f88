"""The hub restarts while its write to the archive is in flight, and another office reads that commit. The hub is then lost and rebuilt.

The reader's write-open must get the version that it has read. With --control the hub does not restart.
"""

import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import call_as, try_call_as
from harness.slowstore import start_slow_store
from harness.unarchived import ARCHIVE_PREFIX, load_after_rebuild, start_with_first_version


def check_commit(cluster):
    with start_slow_store(cluster.work_directory) as store:
        path = start_with_first_version(cluster, store)
        store.held_prefix = ARCHIVE_PREFIX
        call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"new")
        time.sleep(4)
        cluster.run_dev("cut", "office0")
        if not IS_CONTROL:
            cluster.run_dev("kill", "hub0")
            cluster.run_dev("start", "hub0", "--no-wait")
        is_read = wait_until(lambda: try_call_as(0, read_file, path) == b"new", 20)
        cluster.run_dev("kill", "hub0")
        loaded = load_after_rebuild(cluster, store, path)
        return [f"office1 has read b'new', and its later write-open loads {loaded}"] * (is_read and loaded != b"new")


run_scenario(check_commit, starts_cluster=False)
