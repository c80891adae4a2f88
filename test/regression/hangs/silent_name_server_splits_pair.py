"""A cut-off office must keep saving after both its filers have restarted, although its name server is behind the link.

Each filer knows its partner by name, as in docs/operations.md. The network namespace has no controller and no time server.
With --control the name server keeps answering during the outage.
"""

import re

from harness.checks import IS_CONTROL, capture_error, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.nameserver import addresses_by_label, enter_private_namespaces, is_name_server_silent, start_name_servers

FILERS = ("office0-a", "office0-b")


def name_partner(cluster, node):
    text = cluster.get_config_path(node).read_text()
    address = re.search(r"(?m)^partner_address = ['\"]([\d.]+):", text)
    addresses_by_label[f"partner-of-{node}"] = address[1]
    cluster.get_config_path(node).write_text(f"{text[:address.start(1)]}partner-of-{node}.test{text[address.end(1):]}")


def restart_filer(cluster, node):
    cluster.run_dev("kill", node)
    cluster.run_dev("start", node, "--no-wait")
    return wait_until(lambda: (status := cluster.get_office_status(0))["paired"] and status["serving"], 40)


def check_outage(cluster):
    start_name_servers()
    cluster.start("--smb")
    for node in FILERS:
        name_partner(cluster, node)
        restart_filer(cluster, node)
        cluster.wait_paired(0)
    write_file(cluster.get_path(0, "plan.dwg"), b"before the outage")
    cluster.wait_committed()
    if not IS_CONTROL:
        is_name_server_silent.set()
    cluster.cut_link(0)
    for node in (cluster.get_office_status(0)[role] for role in ("standby", "primary")):
        if not restart_filer(cluster, node):
            return [f"the pair has not formed again 40 s after the restart of {node}"]
    cluster.wait_serving(0)
    error_name = capture_error(write_file, cluster.get_path(0, "plan.dwg"), b"in the outage")
    names = cluster.connect_user(0, "alice").list_directory("")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    content = read_file(cluster.get_path(1, "plan.dwg"))
    return [f"the save gave {error_name}, SMB lists {names}, and office1 reads {content}"] * (content != b"in the outage" or not names)


enter_private_namespaces()
run_scenario(check_outage, starts_cluster=False)
