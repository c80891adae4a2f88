"""While the store is down, office0 commits a table in a subdirectory of a geodatabase, and is cut off until its lease session expires.

office1 then opens another table for writing. That must fail, or the geodatabase must show the commit. With --control both tables are in one directory.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import run_shell
from harness.slowstore import start_slow_store

CHANGED_TABLE = "x.gdb/a1" if IS_CONTROL else "x.gdb/index/a1"


def check_geodatabase(cluster):
    with start_slow_store(cluster.work_directory) as store:
        cluster.start("--shards", "1", "--lease-term", "8s", "--object-store", store.url)
        run_shell(f"mkdir -p x.gdb/index; printf old > {CHANGED_TABLE}; printf old > x.gdb/a2", cluster.get_path(0))
        cluster.wait_committed()
        os.close(os.open(cluster.get_path(0, CHANGED_TABLE), os.O_RDWR))
        store.held_prefix = b"PUT /bucket/tree/archive/"
        run_shell(f"printf new > {CHANGED_TABLE}", cluster.get_path(0))
        time.sleep(14)  # a file set commits 10 s after its save
        cluster.cut_link(0)
        time.sleep(22)
        descriptor, content = capture_error(os.open, cluster.get_path(1, "x.gdb/a2"), os.O_RDWR), None
        if isinstance(descriptor, int):
            content = read_file(cluster.get_path(1, CHANGED_TABLE))
            os.write(descriptor, b"based on " + content)
            os.close(descriptor)
        store.held_prefix = None
        time.sleep(25)
        require_condition(read_file(cluster.get_path(1, CHANGED_TABLE)) == b"new", "expected the commit of office0 to have been applied")
        cluster.heal_link(0)
        cluster.wait_committed()
        tree = cluster.read_tree(1)
        print(f"the write-open: {descriptor}; office1 has {tree}")
        return [f"office1 edited beside an outdated table, and has {tree}"] * (content == b"old")


run_scenario(check_geodatabase, starts_cluster=False)
