"""A cut-off process repeats the calls of Excel's save: open, write a temporary file, close, rename. That cannot be told from an editor.

After another office's commit, its write-open gets its own branch, which must be labeled. The commit stays the head, and the
last save becomes a visible conflict copy. With --control it pauses for 3 s after the commit, and must be refused.
"""

import os
import threading
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import read_label, write_file


def save_by_rename(path):
    """Returns the saved contents, and the label of the version that it has loaded."""
    with open(path, "r+b") as file:
        loaded, label = file.read(), read_label(file.fileno())
        write_file(path.with_name("save.tmp"), loaded + b"office0\n")
    os.rename(path.with_name("save.tmp"), path)
    return loaded + b"office0\n", label


def check_write_opens(cluster):
    path = cluster.get_mount() / "register.csv"
    write_file(path, b"header\n")
    cluster.wait_committed()

    def commit_in_other_office():
        cluster.cut_and_disconnect(0)
        cluster.wait_for_regrant()
        write_file(cluster.get_path(1, "register.csv"), b"office1\n")
        cluster.wait_committed()

    results = []
    (thread := threading.Thread(target=commit_in_other_office)).start()
    while thread.is_alive():
        results.append(capture_error(save_by_rename, path))
        time.sleep(0.3)
    time.sleep(3 * IS_CONTROL)
    results.append(result := capture_error(save_by_rename, path))
    print(f"the save after the commit: {result if isinstance(result, str) else result[1]}")
    last_content = [saved[0] for saved in results if isinstance(saved, tuple)][-1]
    cluster.heal_link(0)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    checks = {
        "the write-open is neither refused nor a labeled branch": result == "EROFS" or not IS_CONTROL and result[1]["branch"] and result[1]["stale"],
        "the head is not the commit of office1": tree["register.csv"] == b"office1\n",
        f"no visible copy in {sorted(tree)} has the last save": last_content in [content for name, content in tree.items() if "(conflict" in name],
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_write_opens, "--lease-term", "5s")
