"""An fsync fails with EROFS, which means "not applied", and that save is the head in every office.

The primary is paused during the saves, the standby takes over with their records, and the primary resumes.
With --control the primary is killed, so the calls fail with an error that leaves the outcome open.
"""

import os
import signal
import time

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, Program

WRITER_COUNT, ATTEMPT_COUNT = 32, 8


def save_until_failure(path):
    """Returns the contents of the first save that fails, and its errno name."""
    descriptor = os.open(path, os.O_RDWR)
    for serial in range(1 << 30):
        contents = b"save %09d" % serial
        if error := capture_errno(os.pwrite, descriptor, contents, 0) or capture_errno(os.fsync, descriptor):
            capture_errno(os.close, descriptor)
            return contents, error


def check_refusals(cluster):
    os.chmod(cluster.get_path(0), 0o777)
    for attempt in range(ATTEMPT_COUNT):
        writers = {f"model{attempt}-{index}.dgn": Program(ALICE_UID) for index in range(WRITER_COUNT)}
        for name, writer in writers.items():
            writer.call(write_file, cluster.get_path(0, name), b"start")
        cluster.wait_paired(0)
        primary = cluster.get_office_status(0)["primary"]
        process_id = cluster.get_node_status(primary)["process_id"]
        for name, writer in writers.items():
            writer.start_call(save_until_failure, cluster.get_path(0, name))
        time.sleep(1)
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(5)
        os.kill(process_id, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        failures = {name: writer.finish_call() for name, writer in writers.items()}
        cluster.wait_serving(0, primary)
        cluster.wait_committed()
        print("errors:", sorted(error for _, error in failures.values()))
        violations = [f"{name}: {contents} has failed with EROFS and is the head" for name, (contents, error) in failures.items()
                      if error == "EROFS" and read_file(cluster.get_path(1, name)) == contents]
        if violations or IS_CONTROL:
            return violations
    return []


run_scenario(check_refusals)
