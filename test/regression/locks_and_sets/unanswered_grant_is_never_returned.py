"""An office asks for a lease, and its link fails before the grant arrives.

It has edited nothing, so it must return that lease, also after a failover. A later outage would lock the file for its last editor.
Trigger: the lost grant. With --control the link works during the write-open.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file


def open_for_writing(path):
    os.close(os.open(path, os.O_RDWR))


def check_lease(cluster, name, fails_over):
    write_file(cluster.get_path(0, name), b"plan")
    cluster.wait_committed()
    read_file(cluster.get_path(1, name))
    cluster.run_in_office(0, "drain")
    if not IS_CONTROL:
        cluster.run_dev("cut", "office1", "--path", "down")
    print("the viewer's write-open:", capture_errno(open_for_writing, cluster.get_path(1, name)))
    time.sleep(6)  # the filer closes the silent connection
    if fails_over:
        primary = cluster.get_office_status(1)["primary"]
        cluster.run_dev("kill", primary)
        cluster.run_dev("heal", "office1", "--no-wait")
        cluster.wait_serving(1, primary)
    cluster.heal_link(1)
    is_returned = wait_until(lambda: "office1" not in cluster.run_command("locks", f"/{name}", "--all", "--json").stdout, 30, 0.5)
    return [f"office1 keeps the lease on {name}, which it has never had open"] * (not is_returned)


run_scenario(lambda cluster: check_lease(cluster, "outage.dat", False) or check_lease(cluster, "failover.dat", True))
