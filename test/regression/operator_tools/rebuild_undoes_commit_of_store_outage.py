"""A deletion that is reported as committed survives the loss of the hub, also if its office misses the wait.

The object store is down during the deletion, so `drain` may fail. With --control the object store works, and `drain` must succeed.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import call_as, try_call_as


def check_deletion(cluster):
    for name in ("plan.dwg", "obsolete.xlsx"):
        call_as(0, write_file, cluster.get_path(0, name), b"old")
    cluster.wait_committed()
    time.sleep(6)  # each hub node stores its record every 5 s
    cluster.cut_link(1)
    if not IS_CONTROL:
        detached = cluster.object_store.rename(cluster.work_directory / "detached-objects")
        cluster.object_store.touch()
    call_as(0, os.unlink, cluster.get_path(0, "obsolete.xlsx"))
    is_committed = cluster.run_in_office("office0", "drain", "--timeout", "10s", check=False).returncode == 0
    require_condition(is_committed or not IS_CONTROL, "drain fails although the object store works")
    cluster.run_dev("kill", "hub0")
    cluster.run_dev("cut", "office0")
    if not IS_CONTROL:
        cluster.object_store.unlink()
        detached.rename(cluster.object_store)
    cluster.rebuild_hub(["hub0"])
    cluster.run_dev("heal", "office1", "--no-wait")
    require_condition(wait_until(lambda: try_call_as(0, open_and_close, cluster.get_path(1, "plan.dwg")) == "opened", 60), "office1 cannot open a file after 60 s")
    if is_committed and "obsolete.xlsx" in cluster.read_tree(1):
        return ["the committed deletion is undone"]
    cluster.heal_link(0)
    return ["the deletion never commits"] * (not wait_until(lambda: "obsolete.xlsx" not in cluster.read_tree(1), 40))


run_scenario(check_deletion, "--lease-term", "8s")
