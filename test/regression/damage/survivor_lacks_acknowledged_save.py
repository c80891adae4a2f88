"""A filer that has an acknowledged save on its own disk serves the earlier version, and refuses its own office's write-opens.

The standby dies during the upload, then the primary. The standby returns. No disk is lost.
With --control the upload has finished before the primary dies.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import open_and_close, read_file, write_file
from harness.processes import ALICE_UID, call_as, try_call_as


def print_state(cluster, title):
    path = cluster.get_path(0, "plan.dwg")
    head = call_as(ALICE_UID, read_file, path)[:3]
    label = call_as(0, os.getxattr, path, "user.leasefs.stale")
    results = {name: try_call_as(ALICE_UID, open_and_close, cluster.get_path(0, name)) for name in ("plan.dwg", "closed.xlsx")}
    print(f"{title}: head={head} stale={label} write_opens={results} names={call_as(0, os.listdir, cluster.get_path(0))}")
    return head != b"new" or not {"EACCES", "EROFS"}.isdisjoint(results.values())


def check_survivor():
    with start_cluster() as cluster:
        for name in ("plan.dwg", "closed.xlsx"):
            call_as(ALICE_UID, write_file, cluster.get_path(0, name), b"old")
        cluster.wait_committed()
        office = cluster.get_office_status(0)
        cluster.run_command("dev", "link", "office0", "--link-rate", "50Mbit" if IS_CONTROL else "2Mbit")
        call_as(ALICE_UID, write_file, cluster.get_path(0, "plan.dwg"), b"new" + os.urandom(8 << 20))
        cluster.run_command("dev", "kill", office["standby"])
        time.sleep(8 if IS_CONTROL else 3)
        cluster.run_command("dev", "kill", office["primary"])
        cluster.run_command("dev", "link", "office0", "--link-rate", "1Gbit", "--no-wait")
        cluster.run_command("dev", "start", office["standby"], "--no-wait")
        cluster.wait_serving(0, office["primary"])
        has_bug = print_state(cluster, "one filer")
        cluster.run_command("dev", "start", office["primary"])
        cluster.wait_paired(0)
        cluster.wait_committed()
        time.sleep(3)
        has_bug |= print_state(cluster, "both filers")
        print(cluster.run_command("locks", "/", "--office", "office0").stdout)
        return has_bug


run_script(check_survivor)
