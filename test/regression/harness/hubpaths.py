"""Failures of the paths between three hub nodes. The nodes run under different UIDs, so that routing rules can select their connections.

The script must run in a network namespace of its own, and needs `ip` and `setpriv`.
"""

import subprocess
import tomllib

HUB_UIDS = {"hub0": 5000, "hub1": 5001, "hub2": 5002}


def run_ip(*arguments):
    subprocess.run(["ip", *arguments], check=True)


def prepare_namespace():
    """Lets the rules of set_path precede the local routing table."""
    run_ip("link", "set", "lo", "up")
    run_ip("rule", "add", "pref", "100", "lookup", "local")
    run_ip("rule", "delete", "pref", "0")


def restart_under_uid(cluster, node):
    node_directory = cluster.directory / "nodes" / node
    wrapper = cluster.directory / f"{node}.sh"
    capabilities = "+dac_override,+fowner"
    wrapper.write_text(f'#!/bin/sh\nexec setpriv --reuid {HUB_UIDS[node]} --inh-caps {capabilities} --ambient-caps {capabilities} --pdeathsig keep "{cluster.binary}" "$@"\n')
    wrapper.chmod(0o755)
    (node_directory / "leasefs").symlink_to(wrapper)
    cluster.run_dev("kill", node)
    cluster.run_dev("start", node)


def set_path(cluster, action, first, second):
    """Adds or deletes the rules that drop the connections between two hub nodes."""
    for source, destination in ((first, second), (second, first)):
        address, port = tomllib.loads((cluster.directory / "nodes" / destination / "leasefs.toml").read_text())["listen"].split(":")
        run_ip("rule", action, "pref", "10", "uidrange", f"{HUB_UIDS[source]}-{HUB_UIDS[source]}", "to", address, "ipproto", "tcp", "dport", port, "blackhole")


def find_hub_node(cluster, office):
    """Returns the hub node that the office is connected to."""
    addresses = tomllib.loads((cluster.directory / "nodes" / f"{office}-a" / "leasefs.toml").read_text())["hub_addresses"]
    return f"hub{sorted(addresses).index(cluster.get_primary_status(office)['hub_address'])}"
