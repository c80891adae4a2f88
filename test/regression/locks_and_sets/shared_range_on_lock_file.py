"""A shared fcntl lock on a lock file and an exclusive one in another office are granted together, in either order.

With --control both programs are in one office.
"""

import fcntl
import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program


def check_locks(cluster):
    write_file(cluster.get_path(0, "model.lock"), b"")
    cluster.wait_committed()
    reader, writer = Program(0), Program(0)
    descriptors = {reader: reader.call(os.open, cluster.get_path(0, "model.lock"), os.O_RDONLY),
                   writer: writer.call(os.open, cluster.get_path(0 if IS_CONTROL else 1, "model.lock"), os.O_RDWR)}
    steps = [(reader, fcntl.LOCK_SH, None), (writer, fcntl.LOCK_EX, "EAGAIN"), (writer, fcntl.LOCK_SH, None), (reader, fcntl.LOCK_UN, None),
             (writer, fcntl.LOCK_EX, None), (reader, fcntl.LOCK_SH, "EAGAIN"), (writer, fcntl.LOCK_SH, None), (reader, fcntl.LOCK_SH, None)]
    violations = []
    for index, (program, operation, expected) in enumerate(steps):
        flags = operation if operation == fcntl.LOCK_UN else operation | fcntl.LOCK_NB
        if (result := capture_error(program.call, fcntl.lockf, descriptors[program], flags)) != expected:
            violations.append(f"step {index} returns {result}, expected {expected}")
    return violations


run_scenario(check_locks, "--rtt", "30ms")
