"""A program creates a log with O_APPEND, and appends to it until a quota refuses a write.

The earlier appends must stay in the file. With --control the log exists with one line before the open.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.processes import run_shell


def check_log(cluster):
    run_shell("mkdir jobs" + "; echo start > jobs/solver.log" * IS_CONTROL, cluster.get_path(0))
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "jobs", "1MB")
    time.sleep(3)
    descriptor = os.open(cluster.get_path(0, "jobs/solver.log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    print([capture_error(os.write, descriptor, b"n" * 400_000) for _ in range(3)], capture_error(os.close, descriptor))
    time.sleep(1)
    cluster.wait_committed()
    sizes = {name: len(content) for name, content in cluster.read_tree(1, "jobs").items()}
    return [f"the directory has {sizes}, expected 800000 appended bytes"] * (sizes.get("solver.log", 0) < 800_000)


run_scenario(check_log, "--rtt", "10ms")
