"""The lookup of a moved directory while an unrelated rename waits for a failed link."""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.processes import CAROL_UID, Program


def look_up_moved_directory(cluster):
    """Returns the result of os.stat or its error, and the duration in seconds."""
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
    return result, duration
