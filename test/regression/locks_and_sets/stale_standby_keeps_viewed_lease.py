"""A viewer has another office's file open for writing on a lone filer. That filer fails, and its partner returns and takes over.

The office has changed nothing, so it must return the lease. A later outage would lock the file for its last editor.
Trigger: the partner is out of sync, and lacks the file's head when the hub lists the leases. With --control it is in sync.
"""

import os

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program


def check_lease(cluster):
    write_file(cluster.get_path(0, "plan.dat"), b"plan")
    cluster.wait_committed()
    office = cluster.get_office_status(1)
    if not IS_CONTROL:
        cluster.run_dev("kill", office["standby"])
        cluster.wait_for_mode("write-through", office=1)
    Program(0).call(os.open, cluster.get_path(1, "plan.dat"), os.O_RDWR)
    cluster.run_dev("kill", office["primary"])
    if not IS_CONTROL:
        cluster.run_dev("start", office["standby"], "--no-wait")
    cluster.wait_serving(1, office["primary"])
    is_returned = wait_until(lambda: "office1" not in cluster.run_command("locks", "/plan.dat", "--all", "--json").stdout, 25, 0.5)
    return ["office1 keeps the lease on plan.dat, which it has only viewed"] * (not is_returned)


run_scenario(check_lease, "--lease-term", "10s")
