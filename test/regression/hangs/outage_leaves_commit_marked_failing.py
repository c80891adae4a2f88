"""During the upload of a file, a write-open elsewhere waits for the commit (C15), also just after an outage.

Office0 is uploading models when its link is cut for 10 s. The object store never fails. With --control there is no cut.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import MIB, open_and_close, write_file
from harness.processes import Program, call_as

CUT_SECONDS = 10
NAMES = [f"model{index}.rvt" for index in range(8)]


def check_write_opens(cluster):
    for name in NAMES:
        call_as(0, write_file, cluster.get_path(0, name), b"old")
    cluster.wait_committed()
    for name in NAMES:
        call_as(0, write_file, cluster.get_path(0, name), os.urandom(3 * MIB))
    time.sleep(0.3)
    if not IS_CONTROL:
        cluster.run_dev("cut", "office0")
        time.sleep(CUT_SECONDS)
        cluster.heal_link(0)
    for office in (0, 1):
        cluster.wait_for_status(office, "connected", True)
    time.sleep(0.3)
    start_time, programs = time.monotonic(), {name: Program(0) for name in NAMES}
    for name, program in programs.items():
        program.start_call(open_and_close, cluster.get_path(1, name))
    results = {}
    for name, program in programs.items():
        results[name] = capture_error(program.finish_call)
        print(f"{name}: {results[name]} within {time.monotonic() - start_time:.1f} s")
    return [f"the write-open of {name} gives {result}" for name, result in results.items() if result != "opened"]


run_scenario(check_write_opens, "--link-rate", "4Mbit", "--rtt", "200ms")
