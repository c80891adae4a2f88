"""A rebuilt hub does not know the leases of a cut-off office. So no other office gets a file that it does not hold until
the term and the margin have passed. Reads work meanwhile, and the file is writable afterwards.

With --control that office is connected, and nobody waits for the term.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script, wait_until
from harness.cluster import start_cluster
from harness.files import open_and_close, read_file, write_file
from harness.processes import call_as, try_call_as

TERM_SECONDS = 30
OFFLINE_NAME = "OFFLINE - files may be stale.txt"


def check_wait():
    with start_cluster("--offices", "3", "--lease-term", f"{TERM_SECONDS}s") as cluster:
        call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"drawing")
        cluster.wait_committed()
        call_as(0, read_file, cluster.get_path(1, "plan.dwg"))
        if not IS_CONTROL:
            cluster.cut_link(2)
        time.sleep(12)
        cluster.run_command("dev", "kill", "hub0")
        cluster.rebuild_hub(["hub0"])
        start_time, path = time.monotonic(), cluster.get_path(1, "plan.dwg")
        content = try_call_as(0, read_file, path)
        regrant_seconds = cluster.get_status()["regrant_wait_seconds"]
        is_opened = wait_until(lambda: try_call_as(0, open_and_close, path) == "opened", regrant_seconds + 20)
        duration = time.monotonic() - start_time
        # Each shard ends its wait by itself, and the office is labeled offline while it reopens its session with another.
        names = set(call_as(0, os.listdir, cluster.get_path(1, ""))) - {OFFLINE_NAME}
        tree = {name: call_as(0, read_file, cluster.get_path(1, name)) for name in names}
        is_online = wait_until(lambda: OFFLINE_NAME not in call_as(0, os.listdir, cluster.get_path(1, "")), 10)
        checks = {
            f"the read returns {content}": content == b"drawing",
            f"no write-open succeeds in {duration:.0f} s": is_opened,
            f"the first write-open succeeds after {duration:.0f} s": (duration < TERM_SECONDS) == IS_CONTROL,
            f"the tree has changed to {tree}": tree == {"plan.dwg": b"drawing"},
            "the office stays offline": is_online,
        }
        return [violation for violation, is_correct in checks.items() if not is_correct]


run_script(check_wait)
