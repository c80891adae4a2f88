"""A standby that has been down for several terms returns at the start of an outage, and cannot vouch for the whole term.
A write-open may then be refused with EROFS. The file stays readable, and is writable once the link returns.

With --control the standby is down only during the cut, and the write-open must succeed within the term.
"""

import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import open_and_close, read_file, write_file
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
    may_be_refused = not IS_CONTROL or time.monotonic() - cut_time >= TERM_SECONDS
    content = try_call_as(0, read_file, path)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    checks = {
        f"the write-open in the outage returns {result}": result == "opened" or result == "EROFS" and may_be_refused,
        f"the read in the outage returns {content}": content == b"old",
        "no write-open succeeds after the outage": wait_until(lambda: try_call_as(0, open_and_close, path) == "opened", 10),
        "the tree has changed": cluster.read_tree(0) == {"plan.dwg": b"old"},
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_write_open, "--offices", "1", "--lease-term", f"{TERM_SECONDS}s")
