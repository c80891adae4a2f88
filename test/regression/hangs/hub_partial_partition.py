"""The path between hub0 and hub1 fails. Both still reach hub2, every office reaches all three, and every shard has a majority.

After a settling time, each office must be connected, and must be able to edit a file in every directory.
--control isolates hub0 from both other hub nodes, which is the larger fault.

Needs Python 3.11, root, unshare, ip and setpriv. The script runs in its own network namespace. The hub nodes run under different
UIDs, so that routing rules can select their connections.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, run_script, wait_until
from harness.cluster import start_cluster
from harness.hubpaths import HUB_UIDS, find_hub_node, prepare_namespace, restart_under_uid, set_path
from harness.processes import run_with_timeout

OFFICES = ["office0", "office1", "office2"]
DIRECTORY_COUNT = 8
SETTLING_SECONDS = 35


def edit_files(cluster, office):
    """Returns the results of the failed edits among those of one file, which no office has open, in each directory."""
    paths = [cluster.get_mount(office) / f"project{index}" / f"{office}.txt" for index in range(DIRECTORY_COUNT)]
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        results = executor.map(lambda path: run_with_timeout(f"dd if=/dev/zero of={path} bs=1 count=1 conv=notrunc status=none", 20), paths)
    return [result for result in results if result != "ok"]


def check_availability():
    prepare_namespace()
    with start_cluster("--hubs", "3", "--shards", "16", "--offices", "3", "--rtt", "10ms") as cluster:
        for node in HUB_UIDS:
            restart_under_uid(cluster, node)
        for index in range(DIRECTORY_COUNT):
            (cluster.get_mount("office0") / f"project{index}").mkdir()
        cluster.wait_committed()
        for owner, editor in zip(OFFICES, OFFICES[1:] + OFFICES[:1]):  # each edit needs a lease from the hub
            for index in range(DIRECTORY_COUNT):
                (cluster.get_mount(owner) / f"project{index}" / f"{editor}.txt").write_bytes(b"first version")
        cluster.wait_committed()
        for office in OFFICES:
            cluster.run_command("drain", "--office", office)
        time.sleep(14)  # leadership returns to the restarted nodes after 10 s
        # The node of office0 must be one end of the failed path.
        used = find_hub_node(cluster, "office0")
        others = [node for node in HUB_UIDS if node != used]
        paths = [(used, other) for other in (others if IS_CONTROL else others[:1])]
        print("failed paths:", paths)
        for path in paths:
            set_path(cluster, "add", *path)
        time.sleep(SETTLING_SECONDS)
        has_bug = False
        for office in OFFICES:
            status, failures = cluster.get_primary_status(office), edit_files(cluster, office)
            print(f"{office}: node={find_hub_node(cluster, office)} connected={status['connected']} since_contact={status['since_contact_seconds']:.0f} s; "
                  f"{len(failures)} of {DIRECTORY_COUNT} edits failed {failures[:1]}")
            has_bug = has_bug or bool(failures) or not status["connected"]
        root = cluster.get_mount("office2")
        print("office2, directory move:", run_with_timeout(f"mv {root}/project0 {root}/project1/", 40))
        for path in paths:
            set_path(cluster, "delete", *path)
        print("all offices are connected after the repair:", wait_until(lambda: all(cluster.get_primary_status(office)["connected"] for office in OFFICES), 20))
        return has_bug


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    run_script(check_availability)
