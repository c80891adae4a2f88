"""The mount's byte-range locks follow the rules of fcntl(2) between the processes of one office.

With --control the file is on a local disk.
"""

import fcntl
import os
import signal
import struct
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import Program

LOCK_FORMAT = "hhqqi4x"


def lock_byte(descriptor, offset, command=fcntl.F_SETLK, kind=fcntl.F_WRLCK):
    fcntl.fcntl(descriptor, command, struct.pack(LOCK_FORMAT, kind, os.SEEK_SET, offset, 1, 0))


def find_holder(descriptor):
    return struct.unpack(LOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_GETLK, struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)))


def wait_with_alarm(descriptor, offset, command=fcntl.F_SETLKW):
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(1)
    try:
        return lock_byte(descriptor, offset, command)
    except KeyboardInterrupt:
        return "interrupted"


def relock_descriptions(path):
    other = os.open(path, os.O_RDWR)
    for offset in range(100, 400):
        descriptor = os.open(path, os.O_RDONLY)
        lock_byte(descriptor, offset, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
        lock_byte(other, offset - 1, fcntl.F_OFD_SETLK)
        os.close(descriptor)


def check_rules(cluster):
    path = cluster.work_directory / "table" if IS_CONTROL else cluster.get_path(0, "table")
    write_file(path, b"table")
    first, second = Program(0), Program(0)
    first_descriptor, second_descriptor = (program.call(os.open, path, os.O_RDWR) for program in (first, second))
    first.call(lock_byte, first_descriptor, 1)
    second.call(lock_byte, second_descriptor, 2)
    results = {
        "conflict": (capture_error(second.call, lock_byte, second_descriptor, 1), "EAGAIN"),
        "F_GETLK": (second.call(find_holder, second_descriptor), (fcntl.F_WRLCK, os.SEEK_SET, 1, 1, first.process.pid)),
        "signal": (second.call(wait_with_alarm, second_descriptor, 1), "interrupted"),
    }
    second.start_call(lock_byte, second_descriptor, 1, fcntl.F_SETLKW)
    time.sleep(2)
    results["deadlock"] = (capture_error(first.call, lock_byte, first_descriptor, 2, fcntl.F_SETLKW), "EDEADLOCK")
    first.call(open_and_close, path, os.O_RDONLY)
    results["close of another descriptor"] = (capture_error(second.finish_call, 10), None)
    first.call(lock_byte, first_descriptor, 3, fcntl.F_OFD_SETLK)
    first.call(os.close, first.call(os.dup, first_descriptor))
    results["description outlives a duplicate"] = (capture_error(second.call, lock_byte, second_descriptor, 3), "EAGAIN")
    results["last close of a description"] = (capture_error(second.call, relock_descriptions, path), None)
    second.call(lock_byte, second_descriptor, 4, fcntl.F_OFD_SETLK)
    second.start_call(wait_with_alarm, second_descriptor, 3, fcntl.F_OFD_SETLKW)
    results["cycle of descriptions"] = ([capture_error(first.call, wait_with_alarm, first_descriptor, 4, fcntl.F_OFD_SETLKW),
                                         capture_error(second.finish_call, 10)], ["interrupted"] * 2)
    second.exit()
    results["exit"] = (capture_error(first.call, lock_byte, first_descriptor, 2), None)
    return [f"{name}: {actual} instead of {expected}" for name, (actual, expected) in results.items() if actual != expected]


run_scenario(check_rules, "--offices", "1")
