"""A queue on the connections between hub nodes. The script must run in a network namespace of its own, and needs `tc` and `ss`."""

import os
import re
import socket
import threading
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import HUB_NODES
from harness.processes import run_process

MEGABITS, QUEUE_BYTES = 10, int(os.environ.get("QUEUE_BYTES", "100000"))


def run_tc(arguments):
    run_process(["tc", *arguments.split()])


def list_hub_connections(cluster):
    """Returns the (server port, client port) of each connection between two hub nodes."""
    process_ids = {str(cluster.get_node_status(node)["process_id"]) for node in HUB_NODES}
    ports = {re.search(r"^listen = '.*:(\d+)'", cluster.get_config_path(node).read_text(), re.MULTILINE)[1] for node in HUB_NODES}
    rows = re.findall(r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+)", run_process("ss -Htnp state established".split()).stdout)
    return [(remote, local) for local, remote, process_id in rows if process_id in process_ids and remote in ports]


def send_cross_traffic(sink, pause_seconds):
    """Keeps about QUEUE_BYTES in the queue for 1.5 s at a time, with pause_seconds in between. The send buffer blocks the sender, so nothing is dropped."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, QUEUE_BYTES)
        while True:
            end_time = time.monotonic() + 1.5
            while time.monotonic() < end_time:
                sender.sendto(bytes(1400), sink.getsockname())
            time.sleep(pause_seconds)


def congest_links_between_hub_nodes(cluster, pause_seconds):
    """With --control it limits the rate, and sends no cross traffic."""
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
        threading.Thread(target=send_cross_traffic, args=(sink, pause_seconds), daemon=True).start()
