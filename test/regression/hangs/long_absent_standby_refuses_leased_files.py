"""A standby that has been down for longer than the term returns during an outage. The leased files must stay writable.

With --control it returns before the cut.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import call_as, try_call_as

TERM_SECONDS = 45


def check_write_open(cluster):
    path, standby = cluster.get_path(0, "plan.dwg"), cluster.get_office_status(0)["standby"]
    call_as(0, write_file, path, b"old")
    cluster.wait_committed()
    cluster.run_dev("kill", standby)
    time.sleep(TERM_SECONDS)
    if IS_CONTROL:
        cluster.restart_node(0, standby)
    cluster.cut_link(0)
    if not IS_CONTROL:
        cluster.run_dev("start", standby, "--no-wait")
    cluster.wait_paired(0)
    result = try_call_as(0, open_and_close, path)
    print(f"write-open: {result}")
    return result != "opened"


run_scenario(check_write_open, "--offices", "1", "--lease-term", f"{TERM_SECONDS}s")
