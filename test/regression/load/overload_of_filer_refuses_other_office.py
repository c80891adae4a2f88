"""A filer whose processor is saturated must only make other offices' opens slower.

The primary of office0 gets 3% of a core for 7 s, and 2,500 of its users begin an edit at once. office1 meanwhile edits closed
files whose leases office0 has. There are up to three such bursts. With --control there is no limit.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.overload import create_files, edit_file, format_name, limit_processor_time, summarize_edits

USER_COUNT, REQUEST_COUNT, BURST_COUNT, FILE_BYTES = 2500, 90, 3, 5000


def run_burst(cluster, burst_index):
    """Returns the violations in office1."""
    primary, started = cluster.get_office_status(0)["primary"], threading.Event()

    def edit_after_start(index):
        started.wait()
        return edit_file(cluster, 0, format_name(1, burst_index * USER_COUNT + index), FILE_BYTES)

    with ThreadPoolExecutor(USER_COUNT + REQUEST_COUNT) as executor:
        own_edits, foreign_edits = [executor.submit(edit_after_start, index) for index in range(USER_COUNT)], []
        with limit_processor_time(cluster, [primary], None if IS_CONTROL else 3):
            started.set()
            for index in range(REQUEST_COUNT):
                foreign_edits.append(executor.submit(edit_file, cluster, 1, format_name(0, burst_index * REQUEST_COUNT + index), FILE_BYTES))
                time.sleep(0.08)
        summarize_edits("office0", own_edits)
        return summarize_edits("office1", foreign_edits)


def check_edits(cluster):
    create_files(cluster, 0, BURST_COUNT * REQUEST_COUNT, FILE_BYTES)
    create_files(cluster, 1, BURST_COUNT * USER_COUNT, FILE_BYTES)
    for burst_index in range(BURST_COUNT):
        cluster.wait_committed()
        time.sleep(13)  # The timeouts that the earlier load has lengthened decay.
        if violations := run_burst(cluster, burst_index):
            return violations
    return []


run_scenario(check_edits, "--shards", "16", "--rtt", "100ms")
