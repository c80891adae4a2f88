"""Requests for leases wait in a failed link, and reach the hub after the filer has repeated them on a new connection.

The office has never had the files open, so it must not keep those leases. A later outage would lock the files for their last editor.
Trigger: the delayed requests. With --control the write-opens precede the outage.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_errno, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file

# The hub acts on the requests of about every second old connection, so several offices make several attempts.
VIEWER_OFFICES, FILE_COUNT, ATTEMPT_COUNT = range(1, 6), 8, 2
# An old connection retransmits after 7.1 s and 14.5 s. The new one has returned its leases before the latter.
OUTAGE_SECONDS, ARRIVAL_SECONDS = 7.6, 16


def open_concurrently(paths):
    with ThreadPoolExecutor(len(paths)) as executor:
        results = executor.map(lambda path: capture_errno(lambda: os.close(os.open(path, os.O_RDWR))), paths)
        print("the results of the write-opens:", set(results))


def count_leases(cluster):
    return cluster.run_command("locks", "/", "--all").stdout.count("plan.dat")


def check_leases(cluster):
    names = {f"project{office}-{index}/plan.dat": office for office in VIEWER_OFFICES for index in range(FILE_COUNT)}
    for name in names:
        os.mkdir(cluster.get_path(0, os.path.dirname(name)))
        write_file(cluster.get_path(0, name), b"plan")
    cluster.wait_committed()
    paths = [cluster.get_path(office, name) for name, office in names.items()]
    for path in paths:
        read_file(path)
    cluster.run_in_office(0, "drain")
    for _ in range(ATTEMPT_COUNT):
        if IS_CONTROL:
            open_concurrently(paths)
        time.sleep(2)
        for office in VIEWER_OFFICES:
            cluster.run_dev("cut", f"office{office}", "--path", "up")
        cut_time = time.monotonic()
        if not IS_CONTROL:
            open_concurrently(paths)
        time.sleep(max(0, cut_time + OUTAGE_SECONDS - time.monotonic()))
        for office in VIEWER_OFFICES:
            cluster.run_dev("heal", f"office{office}", "--no-wait")
        time.sleep(max(0, cut_time + ARRIVAL_SECONDS - time.monotonic()))
        if not wait_until(lambda: count_leases(cluster) == 0, 8, 0.5):
            return [f"the offices keep {count_leases(cluster)} leases on files that they have never had open"]
    return []


run_scenario(check_leases, "--offices", "6", "--lease-term", "60s")
