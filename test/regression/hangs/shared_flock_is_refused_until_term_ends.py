"""A shared flock is refused while an outage separates its office from the file's lease, whose holder may have an exclusive one.
A read without the lock works. The connected office gets the lock after the term and the margin, and the other when its link returns.

With --control the links stay up, and nobody is refused.
"""

import fcntl
import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import try_call_as


def read_with_lock(path):
    with open(path, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return file.read()


def check_reads(cluster):
    for office in (0, 1):
        write_file(cluster.get_path(office, f"results{office}.h5"), b"results")
    cluster.wait_committed()
    time.sleep(5)
    paths = {"cut-off": cluster.get_path(0, "results1.h5"), "connected": cluster.get_path(1, "results0.h5")}
    for path in paths.values():
        read_file(path)
    if not IS_CONTROL:
        cluster.cut_link(0)
    results = {}
    for state, path in paths.items():
        results[f"the locked read of the {state} office"] = try_call_as(0, read_with_lock, path), b"results" if IS_CONTROL else "EAGAIN"
        results[f"the plain read of the {state} office"] = try_call_as(0, read_file, path), b"results"
    if not IS_CONTROL:
        cluster.wait_for_regrant()
        results["the locked read after the margin"] = try_call_as(0, read_with_lock, paths["connected"]), b"results"
        cluster.heal_link(0)
        wait_until(lambda: try_call_as(0, read_with_lock, paths["cut-off"]) == b"results", 15)
        results["the locked read after the outage"] = try_call_as(0, read_with_lock, paths["cut-off"]), b"results"
    return [f"{call} returns {actual}, expected {expected}" for call, (actual, expected) in results.items() if actual != expected]


run_scenario(check_reads, "--lease-term", "25s")
