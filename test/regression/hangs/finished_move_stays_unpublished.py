"""A shell saves a document in place (O_RDWR), moves it, and exits. There is no fault and no temporary file.

Within 15 s the other office must see the move. With --control the shell waits for 4 s before the move.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import open_and_close, read_tree, write_file
from harness.processes import run_process

TIMEOUT_SECONDS = 15
SCRIPTS = {
    "backup": "mv plan.txt plan.txt.bak",
    "new_directory": "mkdir issued; echo note > issued/note.txt; mv plan.txt issued/",
    "two_moves": "mkdir issued; mv other.txt plan.txt issued/",
    "ordinary": "mv plan.txt final.txt",
}


def check_publication(cluster):
    mount, other_mount = cluster.get_mount(0), cluster.get_mount(1)
    for name in SCRIPTS:
        (mount / name).mkdir()
        for file_name in ("plan.txt", "other.txt"):
            write_file(mount / name / file_name, b"old\n")
    cluster.wait_committed()
    time.sleep(4)
    for name, script in SCRIPTS.items():
        run_process(["sh", "-ec", f"cd {mount / name}; echo edit 1<> plan.txt; sleep {4 * IS_CONTROL}; {script}"])
    start_time, pending = time.monotonic(), set(SCRIPTS)
    while pending and time.monotonic() - start_time < TIMEOUT_SECONDS:
        for name in [name for name in pending if capture_error(read_tree, other_mount / name) == read_tree(mount / name)]:
            print(f"{name}: published after {time.monotonic() - start_time:.1f} s")
            pending.remove(name)
        time.sleep(0.3)
    return [
        f"{name}: office1 has {read_tree(other_mount / name)}; stale={os.getxattr(other_mount / name / 'plan.txt', 'user.leasefs.stale')}; "
        f"write-open: {capture_error(open_and_close, other_mount / name / 'plan.txt')}"
        for name in sorted(pending)
    ]


run_scenario(check_publication)
