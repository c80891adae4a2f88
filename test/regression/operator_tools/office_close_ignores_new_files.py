"""Without --force, `office close` refuses an office that is cut off, because it can have new files that need no lease.

With --control the office is drained and stopped, and has no such file.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_files, write_file


def close_office(cluster):
    cluster.run_in_office(1, "drain")
    cluster.stop_filers(1)
    return [] if cluster.try_on_hub("office", "close", "office1") else ["a drained and stopped office is not closed"]


def check_closure(cluster):
    mount = cluster.get_mount(1)
    write_file(mount / "old.txt", b"old")
    cluster.wait_committed()
    if IS_CONTROL:
        return close_office(cluster)
    cluster.run_in_office(1, "drain")
    cluster.cut_link(1)
    write_file(mount / "new.txt", b"new")
    time.sleep(1)
    if cluster.try_on_hub("office", "close", "office1"):
        return ["office close gives up new.txt without --force"]
    cluster.heal_link(1)
    cluster.wait_for_status(1, "connected", True)
    cluster.wait_committed()
    violations = close_office(cluster)
    return violations + ([] if "new.txt" in read_files(cluster.get_mount(0)) else ["new.txt is missing"])


run_scenario(check_closure, "--hubs", "3")
