"""The first lookup of an open directory that another office has moved waits for an unrelated rename, which waits for a failed link.

With --control the directory is not moved.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.processes import CAROL_UID, Program


def check_lookup(cluster):
    os.umask(0)
    for path in ("archive/bridge" if IS_CONTROL else "active/bridge", "archive/other", "done/survey", "inbox"):
        os.makedirs(cluster.get_path(0, path))
    cluster.wait_committed()
    if not IS_CONTROL:
        os.open(cluster.get_path(0, "active/bridge"), os.O_RDONLY)
        os.rename(cluster.get_path(1, "active/bridge"), cluster.get_path(1, "archive/bridge"))
    cluster.wait_committed()
    time.sleep(1)
    carol = Program(CAROL_UID)
    cluster.cut_link(0)
    carol.start_call(os.rename, cluster.get_path(0, "done/survey"), cluster.get_path(0, "inbox/survey"))
    time.sleep(0.2)
    start = time.monotonic()
    result = capture_error(os.stat, cluster.get_path(0, "archive/bridge"))
    duration = time.monotonic() - start
    capture_error(carol.finish_call)
    return [f"the lookup returns {result} after {duration:.1f} s"] if duration > 2 or not isinstance(result, os.stat_result) else []


run_scenario(check_lookup)
