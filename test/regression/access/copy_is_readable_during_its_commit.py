"""Bob reads a conflict copy whose original is in a private directory, while another office commits an edit of the copy.

With --control nobody edits the copy.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program, run_shell, switch_user, try_call_as

READER_COUNT, EDIT_COUNT, EDIT_INTERVAL_SECONDS = 4, 6, 1.5


def collect_contents(path, duration_seconds):
    deadline, results = time.monotonic() + duration_seconds, []
    while time.monotonic() < deadline:
        results.append(capture_error(read_file, path))
    return [result for result in results if isinstance(result, bytes)]


def check_copy(cluster):
    run_shell("umask 0; echo secret > pay.txt", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    with switch_user(CAROL_UID):
        descriptor = os.open(cluster.get_path(0, "pay.txt"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", cluster.get_path(0, "pay.txt"))
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_shell("mkdir -m 700 private; mv pay.txt private", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    (path,) = cluster.get_mount(1).glob("pay (conflict*")
    require_condition(try_call_as(BOB_UID, read_file, path) == "EACCES", "bob can read the copy before the edits")
    readers = [Program(BOB_UID) for _ in range(READER_COUNT)]
    for reader in readers:
        reader.start_call(collect_contents, path, EDIT_COUNT * EDIT_INTERVAL_SECONDS)
        time.sleep(0.03)
    for _ in range(0 if IS_CONTROL else EDIT_COUNT):
        run_shell(f"echo edited >> '{path.name}'", cluster.get_mount(0), CAROL_UID)
        time.sleep(EDIT_INTERVAL_SECONDS)
    contents = [content for reader in readers for content in reader.finish_call()]
    return [f"{len(contents)} of bob's reads succeed, the last with {contents[-1]}"] if contents else []


run_scenario(check_copy, "--rtt", "100ms")
