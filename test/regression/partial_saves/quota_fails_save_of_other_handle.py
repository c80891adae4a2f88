"""A quota refuses the second write of a save. Another handle of that file then overwrites bytes within the former size, and calls fsync.

That save must succeed, as on one server. With --control the refused write is the first of its save.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno, require_condition
from harness.cluster import run_scenario
from harness.files import write_file

FILE_BYTES = 2_000_000


def check_save(cluster):
    os.mkdir(cluster.get_path(0, "survey"))
    path = cluster.get_path(0, "survey/points.dat")
    write_file(path, bytes(FILE_BYTES))
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "survey", "1MB")
    time.sleep(6)
    refused_descriptor, other_descriptor = os.open(path, os.O_RDWR), os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        os.pwrite(refused_descriptor, b"header", 0)
    require_condition(capture_errno(os.pwrite, refused_descriptor, b"record", FILE_BYTES), "the quota has refused nothing")
    error = capture_errno(os.pwrite, other_descriptor, b"other", 100_000) or capture_errno(os.fsync, other_descriptor)
    for descriptor in (refused_descriptor, other_descriptor):
        capture_errno(os.close, descriptor)
    return [f"the save of the other handle fails with {error}"] if error else []


run_scenario(check_save, "--offices", "1")
