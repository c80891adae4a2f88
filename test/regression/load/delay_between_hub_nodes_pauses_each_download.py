"""A steady queue between the hub nodes must not pause each download for 2 s.

Other traffic keeps a queue of about 70 ms each way between the hub nodes. Two offices hand over a file of 1 MB ten times.
With --control there is no such traffic. Needs `ip`, `tc` and `ss`.
"""

import os
import re
import socket
import sys
import threading
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import HUB_NODES, run_scenario
from harness.files import write_file
from harness.processes import run_process

ROUND_COUNT, FILE_BYTES, MEGABITS, QUEUE_BYTES = 10, 1_000_000, 10, int(os.environ.get("QUEUE_BYTES", "100000"))


def run_tc(arguments):
    run_process(["tc", *arguments.split()])


def list_hub_connections(cluster):
    """Returns the (server port, client port) of each connection between two hub nodes."""
    process_ids = {str(cluster.get_node_status(node)["process_id"]) for node in HUB_NODES}
    ports = {re.search(r"^listen = '.*:(\d+)'", cluster.get_config_path(node).read_text(), re.MULTILINE)[1] for node in HUB_NODES}
    rows = re.findall(r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+)", run_process("ss -Htnp state established".split()).stdout)
    return [(remote, local) for local, remote, process_id in rows if process_id in process_ids and remote in ports]


def send_cross_traffic(sink):
    """Keeps QUEUE_BYTES in the queue. The send buffer blocks the sender, so nothing is dropped."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, QUEUE_BYTES)
        while True:
            sender.sendto(bytes(1400), sink.getsockname())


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
    write_file(cluster.get_path(0, "drawing.bin"), b"first")
    cluster.wait_committed()
    congest_links_between_hub_nodes(cluster)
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
