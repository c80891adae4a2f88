"""The hub node that office0 uses loses its path to another for 4 s, and so knows no leader of some shards. Every shard has a majority, and every link works.

An office on the third node meanwhile edits closed files whose leases office0 has. Those opens may wait, but must not fail with EROFS.
The result depends on the phase of the heartbeats, so there are several rounds. With --control no path fails.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import HUB_NODES, run_scenario
from harness.hubpaths import find_hub_node, prepare_namespace, restart_under_uid, set_path
from harness.overload import create_files, edit_file, format_name, summarize_edits

ROUND_COUNT, REQUEST_COUNT, FILE_BYTES, FAILURE_SECONDS = 4, 48, 100, 4


def run_round(cluster, round_index):
    """Returns the violations."""
    node = find_hub_node(cluster, "office0")
    editor = next((office for office in ("office1", "office2") if find_hub_node(cluster, office) != node), "office1")
    peers = [] if IS_CONTROL else [peer for peer in HUB_NODES if peer not in (node, find_hub_node(cluster, editor))][:1]
    with ThreadPoolExecutor(REQUEST_COUNT) as executor:
        for peer in peers:
            set_path(cluster, "add", node, peer)
        edits = []
        for index in range(REQUEST_COUNT):
            edits.append(executor.submit(edit_file, cluster, editor, format_name(0, round_index * REQUEST_COUNT + index), FILE_BYTES))
            time.sleep(FAILURE_SECONDS / REQUEST_COUNT)
        for peer in peers:
            set_path(cluster, "delete", node, peer)
        return summarize_edits(f"{editor} on {find_hub_node(cluster, editor)}, while office0 used {node}", edits)


def check_edits(cluster):
    for node in HUB_NODES:
        restart_under_uid(cluster, node)
    create_files(cluster, 0, ROUND_COUNT * REQUEST_COUNT, FILE_BYTES)
    for round_index in range(ROUND_COUNT):
        cluster.wait_committed()
        time.sleep(14)  # Leadership returns to a node after 10 s, and lengthened timeouts decay.
        if violations := run_round(cluster, round_index):
            return violations
    return []


if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_IN_NAMESPACE": "1"})
prepare_namespace()
run_scenario(check_edits, "--hubs", "3", "--offices", "3", "--shards", "16", "--rtt", "250ms")
