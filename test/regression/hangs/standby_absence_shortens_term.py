"""A standby that has been down for several terms returns at the start of an outage. The leased files must stay writable for the term.

With --control it is down only during the cut.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import call_as, try_call_as

TERM_SECONDS, ABSENCE_SECONDS = 6, 24


def check_write_open(cluster):
    path, standby = cluster.get_path(0, "plan.dwg"), cluster.get_office_status(0)["standby"]
    call_as(0, write_file, path, b"old")
    cluster.wait_committed()
    cluster.run_dev("kill", standby)
    if not IS_CONTROL:
        time.sleep(ABSENCE_SECONDS)
    cluster.run_dev("cut", "office0")
    cut_time = time.monotonic()
    cluster.run_dev("start", standby, "--no-wait")
    cluster.wait_paired(0)
    start_seconds = time.monotonic() - cut_time
    result = try_call_as(0, open_and_close, path)
    print(f"write-open from {start_seconds:.1f} s to {time.monotonic() - cut_time:.1f} s after the cut: {result}")
    return result != "opened" and time.monotonic() - cut_time < TERM_SECONDS


run_scenario(check_write_open, "--offices", "1", "--lease-term", f"{TERM_SECONDS}s")
