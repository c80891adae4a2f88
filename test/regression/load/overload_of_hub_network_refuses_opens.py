"""A saturated network of the hub nodes must only make opens slower.

16 users in each of 14 offices edit uncached files of 700 kB, which nobody else uses. Each hub node sends through a queue
of 12 Mbit/s and 2 s. No node fails. With --control the rate is 200 Mbit/s.
The script runs in a network namespace of its own, and needs `ip` and `tc`.
"""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import HUB_NODES, run_scenario
from harness.hubqueues import run_tc
from harness.overload import count_log_lines, create_files, edit_file, format_name, summarize_edits
from harness.processes import run_process

OFFICE_COUNT, USER_COUNT, FILE_BYTES = int(os.environ.get("OFFICE_COUNT", "14")), 16, 700_000
MEGABITS, QUEUE_SECONDS = 200 if IS_CONTROL else int(os.environ.get("MEGABITS", "12")), 2


def limit_hub_nodes(cluster):
    run_tc("qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(HUB_NODES, 1):
        address, port = re.search(r"^listen = '(.*):(\d+)'", cluster.get_config_path(node).read_text(), re.MULTILINE).groups()
        run_tc(f"class add dev lo parent 1: classid 1:{number} htb rate {MEGABITS}mbit quantum 1500")
        run_tc(f"qdisc add dev lo parent 1:{number} bfifo limit {int(MEGABITS * 125_000 * QUEUE_SECONDS)}")
        run_tc(f"filter add dev lo parent 1: protocol ip u32 match ip src {address} match ip sport {port} 0xffff flowid 1:{number}")


def check_edits(cluster):
    for office in range(OFFICE_COUNT):
        create_files(cluster, office, USER_COUNT, FILE_BYTES)
    cluster.wait_committed()
    time.sleep(4)
    limit_hub_nodes(cluster)
    with ThreadPoolExecutor(OFFICE_COUNT * USER_COUNT) as executor:
        edits = [executor.submit(edit_file, cluster, office, format_name((office + 1) % OFFICE_COUNT, index), FILE_BYTES)
                 for index in range(USER_COUNT) for office in range(OFFICE_COUNT)]
        violations = summarize_edits("all offices", edits)
    run_tc("qdisc del dev lo root")
    print("in the hub's logs:", count_log_lines(cluster, HUB_NODES, "electing other leaders"))
    return violations


if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_IN_NAMESPACE": "1"})
run_process("ip link set lo up mtu 1500".split())
run_scenario(check_edits, "--offices", str(OFFICE_COUNT), "--hubs", "3", "--shards", "16", "--rtt", "100ms", "--link-rate", "200Mbit")
