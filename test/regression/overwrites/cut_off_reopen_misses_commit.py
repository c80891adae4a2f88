"""A process opens, appends to and closes one file every 0.3 s while its office is cut off beyond the term.

After another office's commit, its write-opens must fail or see that commit. With --control it pauses for 3 s after the commit.
"""

import threading
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import run_process


def check_write_opens(cluster):
    path = cluster.get_path(0, "register.csv")
    write_file(path, b"header\n")
    cluster.wait_committed()

    def commit_in_other_office():
        cluster.cut_and_disconnect(0)
        cluster.wait_for_regrant()
        run_process(["sh", "-c", f"echo office1 >> {cluster.get_path(1, 'register.csv')}"])
        cluster.wait_committed()

    (thread := threading.Thread(target=commit_in_other_office)).start()
    while thread.is_alive():
        capture_error(edit_file, path, b"office0\n")
        time.sleep(0.3)
    assert b"office1" in edit_file(cluster.get_path(1, "register.csv"), b""), "office1 has not saved"
    time.sleep(3 * IS_CONTROL)
    outdated_count = 0
    for _ in range(50):
        loaded = capture_error(edit_file, path, b"office0\n")
        outdated_count += isinstance(loaded, bytes) and b"office1" not in loaded
        time.sleep(0.3)
    print(f"{outdated_count} of 50 write-opens after the commit succeeded without it")
    return outdated_count > 0


run_scenario(check_write_opens, "--lease-term", "5s")
