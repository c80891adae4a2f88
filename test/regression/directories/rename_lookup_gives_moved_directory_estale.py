"""An open directory that another office has moved gives ESTALE while an unrelated rename waits for the lookup of its destination.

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
    result = capture_error(os.stat, cluster.get_path(0, "archive/bridge"))
    capture_error(carol.finish_call)
    return [] if isinstance(result, os.stat_result) else [f"the lookup returns {result}"]


run_scenario(check_lookup)
