"""A lock file must pass to another office soon after processes have saved a small file in turn under it.

Each save is a version, and the next holder waits for all of them. With --control one process makes all saves.
"""

import fcntl
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program

SAVE_COUNT, TIMEOUT_SECONDS = 600, 30


def increment_counter(directory):
    with open(directory / "counter.lock", "ab") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with open(directory / "number", "r+b") as counter:
            value = int(counter.read()) + 1
            counter.seek(0)
            counter.write(b"%d" % value)
    return value


def check_hand_off(cluster):
    write_file(cluster.get_path(0, "number"), b"0")
    cluster.wait_committed()
    writers, next_holder = [Program(0) for _ in range(1 if IS_CONTROL else 3)], Program(0)
    for index in range(SAVE_COUNT):
        writers[index % len(writers)].call(increment_counter, cluster.get_mount(0))
    start_time = time.monotonic()
    next_holder.start_call(increment_counter, cluster.get_mount(1))
    try:
        value = next_holder.finish_call(TIMEOUT_SECONDS)
    except TimeoutError:
        return [f"office1 has not got the lock within {TIMEOUT_SECONDS} s"]
    print(f"office1 has saved {value} after {time.monotonic() - start_time:.1f} s")
    return value != SAVE_COUNT + 1


run_scenario(check_hand_off, "--rtt", "100ms")
