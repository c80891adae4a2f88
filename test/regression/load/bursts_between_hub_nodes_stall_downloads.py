"""Bursts of other traffic between the hub nodes must not stall downloads on an idle path to the office.

A sender keeps a queue of about 70 ms each way on the connections between hub nodes, for 1.5 s of every 1.75 s. Nothing is lost,
and the office's 100 Mbit/s do not cross that queue. With --control there is no such sender. Needs `ip`, `tc` and `ss`.
"""

import os
import sys
import time

from harness.checks import require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import write_file
from harness.hubqueues import congest_links_between_hub_nodes, run_tc
from harness.processes import run_process

TIMEOUT_SECONDS, FILE_BYTES = 35, 24_000_000


def check_downloads(cluster):
    cluster.cut_link(1)  # prevents a prefetch
    write_file(cluster.get_path(0, "model.bin"), content := os.urandom(FILE_BYTES))
    cluster.wait_committed()
    congest_links_between_hub_nodes(cluster, pause_seconds=0.25)
    cluster.heal_link(1)
    require_condition(wait_until(lambda: os.path.exists(cluster.get_path(1, "model.bin")), 30), "office1 does not list model.bin")
    start_time, read_bytes = time.monotonic(), 0
    with open(cluster.get_path(1, "model.bin"), "rb", buffering=0) as file:
        while time.monotonic() < start_time + TIMEOUT_SECONDS and (block := file.read(1 << 17)):
            require_condition(block == content[read_bytes:read_bytes + len(block)], f"wrong contents at offset {read_bytes}")
            read_bytes += len(block)
    print(f"read {read_bytes} of {FILE_BYTES} bytes in {time.monotonic() - start_time:.1f} s")
    run_tc("qdisc del dev lo root")
    return [f"only {read_bytes} bytes were read in {TIMEOUT_SECONDS} s"] if read_bytes < FILE_BYTES else []


if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_IN_NAMESPACE": "1"})
run_process("ip link set lo up mtu 1500".split())
run_scenario(check_downloads, "--hubs", "3", "--rtt", "30ms", "--link-rate", "100Mbit")
