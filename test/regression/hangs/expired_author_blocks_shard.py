"""While the store is down, an office whose commit is unarchived is cut off, and its lease session expires.

Files that it has not changed must stay editable in the other offices, and a refused write-open must leave no lease. With --control that office stays connected.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import call_with_timeout
from harness.slowstore import start_slow_store


def check_opens(cluster):
    violations = []

    def check_edit(label, office, name):
        _, error = call_with_timeout(edit_file, 25, cluster.get_path(office, name), b"")
        print(f"{label}: office{office} opens {name}: {error or 'opened'}")
        violations.extend([f"{label}: {error}"] * bool(error))

    with start_slow_store(cluster.work_directory) as store:
        cluster.start("--offices", "3", "--shards", "1", "--lease-term", "8s", "--object-store", store.url)
        for directory in ("bridge", "tunnel"):
            os.mkdir(cluster.get_path(1, directory))
        for name in ("bridge/own.txt", "bridge/other.txt", "tunnel/own.txt"):
            write_file(cluster.get_path(1, name), b"old")
        cluster.wait_committed()
        time.sleep(4)
        store.held_prefix = b"PUT /bucket/tree/archive/"
        write_file(cluster.get_path(0, "bridge/new.txt"), b"new")
        time.sleep(4)
        if not IS_CONTROL:
            cluster.cut_link(0)
        time.sleep(25)
        check_edit("an unchanged file in that directory", 2, "bridge/other.txt")
        check_edit("another directory", 2, "tunnel/own.txt")
        time.sleep(6)
        print(rows := cluster.run_in_office(1, "locks", "--all").stdout)
        violations.extend(["office2 has a lease on bridge/other.txt"] * any("other.txt" in row and "office2" in row for row in rows.splitlines()))
        cluster.restart_node(2, cluster.fail_over_and_connect(2))
        check_edit("another directory after a failover", 2, "tunnel/own.txt")
        store.held_prefix = None
        time.sleep(45 if violations else 0)  # a write-open that is still blocked would block the harness's seteuid
    return violations


run_scenario(check_opens, starts_cluster=False)
