"""Another office moves one open directory from active to archive, and one from archive to active. If their first lookups begin
while the link fails and a rename within an unrelated directory waits for it, they wait for each other for 8 s, and one can get ESTALE.

With --control nobody renames a file.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.processes import CAROL_UID, Program, run_shell

MOVES = {"active/bridge": "archive/bridge", "archive/tunnel": "active/tunnel"}


def measure_lookup(path):
    start = time.monotonic()
    result = capture_error(os.stat, path)
    return "success" if isinstance(result, os.stat_result) else result, time.monotonic() - start


def check_lookups(cluster):
    run_shell(f"umask 0; mkdir -p {' '.join(MOVES)} jobs/survey; echo text > jobs/survey/draft.txt", cluster.get_mount(1))
    cluster.wait_committed()
    carol = Program(CAROL_UID)
    for source in MOVES:
        os.open(cluster.get_path(0, source), os.O_RDONLY)
    for source, target in MOVES.items():
        os.rename(cluster.get_path(1, source), cluster.get_path(1, target))
    cluster.wait_committed()
    time.sleep(1)
    cluster.cut_link(0)
    if not IS_CONTROL:
        carol.start_call(os.rename, cluster.get_path(0, "jobs/survey/draft.txt"), cluster.get_path(0, "jobs/survey/final.txt"))
    with ThreadPoolExecutor() as executor:
        futures = {}
        for target in MOVES.values():
            time.sleep(0.05)
            futures[target] = executor.submit(measure_lookup, cluster.get_path(0, target))
    results = {target: future.result() for target, future in futures.items()}
    return [f"the lookup of {target} returns {result} after {duration:.1f} s" for target, (result, duration) in results.items() if duration > 4 or result != "success"]


run_scenario(check_lookups, "--rtt", "250ms")
