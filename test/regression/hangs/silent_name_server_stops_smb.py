"""An office must keep serving SMB in an outage of its link. Its name server is behind that link, so it stops answering too.

The filer's host name is in DNS and not in /etc/hosts. Samba resolves it for each new connection, so every logon waits for the resolver's
timeouts, and `leasefs health` fails. keepalived then removes the virtual IP, which also ends the connections that were open.
The script runs in its own network and UTS namespaces, where a mock name server has the addresses of /etc/resolv.conf.
With --control the name server keeps answering during the outage.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.nameserver import enter_private_namespaces, is_name_server_silent, start_name_servers
from harness.processes import format_result

MAX_LOGON_SECONDS = 5


def measure_logon(cluster):
    start = time.monotonic()
    cluster.connect_user(0, "alice").list_directory("")
    return time.monotonic() - start


def check_outage(cluster):
    start_name_servers()
    cluster.start("--smb", "--offices", "1")
    primary = cluster.get_office_status(0)["primary"]
    cluster.run_on_node(primary, "health")
    print(f"logon before the outage: {measure_logon(cluster):.1f} s")
    if not IS_CONTROL:
        is_name_server_silent.set()
    cluster.cut_link(0)
    results = [cluster.run_on_node(primary, "health", check=False) for _ in range(3)]
    violations = [f"leasefs health: {format_result(result)}" for result in results if result.returncode != 0]
    print(f"logon in the outage: {(logon_seconds := measure_logon(cluster)):.1f} s")
    if logon_seconds > MAX_LOGON_SECONDS:
        violations.append(f"a logon took {logon_seconds:.0f} s, expected at most {MAX_LOGON_SECONDS} s")
    return violations


enter_private_namespaces()
run_scenario(check_outage, starts_cluster=False)
