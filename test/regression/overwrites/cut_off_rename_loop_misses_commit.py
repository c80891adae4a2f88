"""A cut-off process repeats the calls of Excel's save: open, write a temporary file, close, rename.

After another office's commit, its write-opens must fail or see that commit. With --control it pauses for 3 s after the commit.
"""

import os
import threading
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import write_file


def save_by_rename(path):
    with open(path, "r+b") as file:
        loaded = file.read()
        write_file(path.with_name("save.tmp"), loaded + b"office0\n")
    os.rename(path.with_name("save.tmp"), path)
    return loaded


def check_write_opens(cluster):
    path = cluster.get_mount() / "register.csv"
    write_file(path, b"header\n")
    cluster.wait_committed()

    def commit_in_other_office():
        cluster.cut_and_disconnect(0)
        cluster.wait_for_regrant()
        write_file(cluster.get_path(1, "register.csv"), b"office1\n")
        cluster.wait_committed()

    (thread := threading.Thread(target=commit_in_other_office)).start()
    while thread.is_alive():
        capture_error(save_by_rename, path)
        time.sleep(0.3)
    time.sleep(3 * IS_CONTROL)
    loaded = capture_error(save_by_rename, path)
    print(f"the write-open after the commit: {loaded!r:.60}")
    return isinstance(loaded, bytes) and b"office1" not in loaded


run_scenario(check_write_opens, "--lease-term", "5s")
