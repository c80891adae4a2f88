"""A pair whose standby stopped before an outage, and returns during it, refuses its leased files.

With --control the standby stops after the cut.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import call_as, try_call_as


def check_write_open(cluster):
    path, standby = cluster.get_path(0, "plan.dwg"), cluster.get_office_status(0)["standby"]
    call_as(0, write_file, path, b"old")
    cluster.wait_committed()
    if IS_CONTROL:
        cluster.cut_link(0)
    cluster.run_dev("kill", standby)
    time.sleep(4)
    cluster.cut_link(0)
    cluster.run_dev("start", standby, "--no-wait")
    cluster.wait_paired(0)
    result = try_call_as(0, open_and_close, path)
    print(f"write-open: {result}")
    return result != "opened"


run_scenario(check_write_open)
