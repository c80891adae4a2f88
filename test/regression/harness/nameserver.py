"""A mock name server, in network and UTS namespaces of the script's own, where it has the addresses of /etc/resolv.conf."""

import os
import re
import socket
import sys
import threading
from pathlib import Path

from harness.checks import require_condition
from harness.processes import run_process

is_name_server_silent = threading.Event()
addresses_by_label = {}


def enter_private_namespaces():
    """Starts the script again, unless it is in its namespaces already."""
    if "HAS_PRIVATE_NAMESPACES" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--uts", sys.executable, "-B", *sys.argv], os.environ | {"HAS_PRIVATE_NAMESPACES": "1"})


def answer_queries(server):
    """Answers a query for an IPv4 address by the name's first label, or with 127.0.0.1, and any other query with no record."""
    while True:
        query, client_address = server.recvfrom(512)
        question = query[12:query.index(b"\0", 12) + 5]
        is_ipv4, label = question[-4:-2] == b"\0\1", question[1:1 + question[0]].decode()
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(addresses_by_label.get(label, "127.0.0.1")) if is_ipv4 else b""
        if not is_name_server_silent.is_set():
            server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([is_ipv4]) + b"\0\0\0\0" + question + record, client_address)


def start_name_servers():
    require_condition([name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] == [], "the network namespace is not private")
    run_process(["ip", "link", "set", "lo", "up"])
    socket.sethostname("leeds-a")
    for address in re.findall(r"(?m)^nameserver\s+([\d.]+)\s*$", Path("/etc/resolv.conf").read_text()) or ["127.0.0.1"]:
        run_process(["ip", "address", "replace", f"{address}/32", "dev", "lo"])
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((address, 53))
        threading.Thread(target=answer_queries, args=(server,), daemon=True).start()
