"""Bursts of other traffic between the hub nodes must not stall downloads on an idle path to the office.

A sender keeps a queue of about 70 ms each way on the connections between hub nodes, for 1.5 s of every 1.75 s. Nothing is lost,
and the office's 100 Mbit/s do not cross that queue. With --control there is no such sender. Needs `ip`, `tc` and `ss`.
"""

import os
import re
import socket
import sys
import threading
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import HUB_NODES, run_scenario
from harness.files import write_file
from harness.processes import run_process

TIMEOUT_SECONDS, FILE_BYTES, MEGABITS, QUEUE_BYTES = 35, 24_000_000, 10, int(os.environ.get("QUEUE_BYTES", "100000"))


def run_tc(arguments):
    run_process(["tc", *arguments.split()])


def list_hub_connections(cluster):
    """Returns the (server port, client port) of each connection between two hub nodes."""
    process_ids = {str(cluster.get_node_status(node)["process_id"]) for node in HUB_NODES}
    ports = {re.search(r"^listen = '.*:(\d+)'", cluster.get_config_path(node).read_text(), re.MULTILINE)[1] for node in HUB_NODES}
    rows = re.findall(r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+)", run_process("ss -Htnp state established".split()).stdout)
    return [(remote, local) for local, remote, process_id in rows if process_id in process_ids and remote in ports]


def send_cross_traffic(sink):
    """Keeps about QUEUE_BYTES in the queue for 1.5 s of every 1.75 s. The send buffer blocks the sender, so nothing is dropped."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, QUEUE_BYTES)
        while True:
            end_time = time.monotonic() + 1.5
            while time.monotonic() < end_time:
                sender.sendto(bytes(1400), sink.getsockname())
            time.sleep(0.25)


def congest_links_between_hub_nodes(cluster):
    (sink := socket.socket(socket.AF_INET, socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
    connections = list_hub_connections(cluster)
    require_condition(len(connections) >= 6, f"found {len(connections)} connections between hub nodes, expected at least 6")
    run_tc("qdisc add dev lo root handle 1: htb")
    run_tc(f"class add dev lo parent 1: classid 1:1 htb rate {MEGABITS}mbit quantum 1500")
    run_tc("qdisc add dev lo parent 1:1 bfifo limit 10000000")
    for ports in connections:
        for source, destination in (ports, ports[::-1]):
            run_tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {source} 0xffff match ip dport {destination} 0xffff flowid 1:1")
    run_tc(f"filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip dport {sink.getsockname()[1]} 0xffff flowid 1:1")
    if not IS_CONTROL:
        threading.Thread(target=send_cross_traffic, args=(sink,), daemon=True).start()


def check_downloads(cluster):
    cluster.cut_link(1)  # prevents a prefetch
    write_file(cluster.get_path(0, "model.bin"), content := os.urandom(FILE_BYTES))
    cluster.wait_committed()
    congest_links_between_hub_nodes(cluster)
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
