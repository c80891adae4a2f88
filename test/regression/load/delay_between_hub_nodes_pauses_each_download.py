"""A steady queue between the hub nodes must not pause each download for 2 s.

Other traffic keeps a queue of about 70 ms each way between the hub nodes. Two offices hand over a file of 1 MB ten times.
With --control there is no such traffic. Needs `ip`, `tc` and `ss`.
"""

import os
import re
import sys
import time

from harness.checks import require_condition
from harness.cluster import run_scenario
from harness.files import write_file
from harness.hubqueues import congest_links_between_hub_nodes, run_tc
from harness.processes import run_process

ROUND_COUNT, FILE_BYTES = 10, 1_000_000


def check_downloads(cluster):
    write_file(cluster.get_path(0, "drawing.bin"), b"first")
    cluster.wait_committed()
    congest_links_between_hub_nodes(cluster, pause_seconds=0)
    durations = []
    for _ in range(ROUND_COUNT):
        write_file(cluster.get_path(0, "drawing.bin"), content := os.urandom(FILE_BYTES))
        start_time = time.monotonic()
        with open(cluster.get_path(1, "drawing.bin"), "r+b") as file:
            require_condition(file.read() == content, "drawing.bin has wrong contents")
            durations.append(round(time.monotonic() - start_time, 2))
    print(re.findall(r"backlog \S+", run_process("tc -s qdisc show dev lo".split()).stdout)[:1], "seconds for each open and read:", durations)
    run_tc("qdisc del dev lo root")
    return [f"{count} of {ROUND_COUNT} reads took over 2.8 s"] if (count := sum(seconds > 2.8 for seconds in durations)) > 3 else []


if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_IN_NAMESPACE": "1"})
run_process("ip link set lo up mtu 1500".split())
run_scenario(check_downloads, "--hubs", "3", "--rtt", "30ms", "--link-rate", "100Mbit")
