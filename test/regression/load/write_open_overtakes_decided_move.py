"""A directory's move must not take effect above a file that another office has open for writing.

The store is 3 s late. office0 renames a directory. office1 opens a file beneath it for writing after it has acknowledged the announcement.
One of the two calls must fail. With --control the open precedes the rename.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import write_file
from harness.load import BackgroundCall
from harness.slowstore import start_slow_store


def check_move(cluster):
    with start_slow_store(cluster.work_directory) as store:
        cluster.start("--object-store", store.url)
        os.mkdir(cluster.get_path(0, "bridge"))
        cluster.wait_committed()
        path = cluster.get_path(1, "bridge/plan.dwg")
        write_file(path, b"first")
        cluster.wait_committed()
        time.sleep(4)  # office0 returns its directory lease
        store.delay_seconds = 3
        descriptor = os.open(path, os.O_RDWR) if IS_CONTROL else None
        rename = BackgroundCall(capture_error, os.rename, cluster.get_path(0, "bridge"), cluster.get_path(0, "tunnel"))
        time.sleep(1.5)
        descriptor = descriptor or capture_error(os.open, path, os.O_RDWR)
        rename.join()
        store.delay_seconds = 0
        time.sleep(2)
        is_open, names = isinstance(descriptor, int), os.listdir(cluster.get_path(1))
        print(f"the write-open: {descriptor}; the rename: {rename.result}; office1 lists {names}")
        require_condition(is_open or "tunnel" in names, "both calls have failed")
        if is_open:
            print("a save by path:", capture_error(write_file, cluster.get_path(1, "bridge/plan.tmp"), b"second"))
            os.close(descriptor)
        return ["the directory has moved while office1 had bridge/plan.dwg open for writing"] * (is_open and "tunnel" in names)


run_scenario(check_move, starts_cluster=False)
