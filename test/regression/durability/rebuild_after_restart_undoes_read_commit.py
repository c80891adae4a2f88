"""The hub restarts while its write to the archive is in flight, and another office reads that commit. The hub is then lost and rebuilt.

The reader's write-open must get the version that it has read. With --control the hub does not restart.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import edit_file, read_file, write_file
from harness.processes import call_as, try_call_as
from harness.slowstore import start_slow_store


def check_commit(cluster):
    with start_slow_store(cluster.work_directory) as store:
        cluster.object_store, path = store.url, cluster.get_path(1, "plan.dwg")
        cluster.start("--lease-term", "8s", "--object-store", store.url)
        call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"old")
        cluster.wait_committed()
        require_condition(call_as(0, read_file, path) == b"old", "office1 lacks the first version")
        time.sleep(6)  # each hub node stores its record every 5 s
        store.held_prefix = b"PUT /bucket/tree/archive/"
        call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"new")
        time.sleep(4)
        cluster.run_dev("cut", "office0")
        if not IS_CONTROL:
            cluster.run_dev("kill", "hub0")
            cluster.run_dev("start", "hub0", "--no-wait")
        is_read = wait_until(lambda: try_call_as(0, read_file, path) == b"new", 20)
        cluster.run_dev("kill", "hub0")
        store.held_prefix = None
        cluster.rebuild_hub(["hub0"])
        require_condition(wait_until(lambda: isinstance(try_call_as(0, edit_file, path, b""), bytes), 90), "office1 cannot open the file after 90 s")
        loaded = call_as(0, edit_file, path, b"")
        return [f"office1 has read b'new', and its later write-open loads {loaded}"] * (is_read and loaded != b"new")


run_scenario(check_commit, starts_cluster=False)
