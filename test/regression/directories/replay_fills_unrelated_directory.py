"""A replayed log merges an office's new private directory into another office's unrelated one, and locks that one's owner out.

In an outage within the term Alice makes `drafts` with mode 0700 and saves in it. Bob's office makes its own `drafts` and renames it to `issued`.
Alice's standby gets an empty disk, and her primary crashes as the link returns, so it replays its log when it is back.
`drafts` does not exist afterwards. With --control the filers do not fail.
"""

import os
import signal

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import print_tree, read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, call_as, try_call_as


def force_replay(cluster):
    primary, standby = (cluster.get_office_status(0)[role] for role in ("primary", "standby"))
    process_id = cluster.get_node_status(primary)["process_id"]
    cluster.run_dev("kill", standby)
    cluster.run_dev("wipe", standby)
    cluster.run_dev("link", "office0", "--rtt", "600ms", "--link-rate", "5Mbit")
    cluster.run_dev("heal", "office0", "--no-wait")
    require_condition(cluster.wait_for_mode("write-through"), "the primary does not write through after 30 s")
    os.kill(process_id, signal.SIGKILL)
    cluster.run_dev("kill", primary, check=False)
    cluster.run_dev("link", "office0", "--rtt", "10ms", "--link-rate", "200Mbit")
    cluster.run_dev("start", standby, "--no-wait")
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)


def check_directories(cluster):
    os.chmod(cluster.get_path(0), 0o777)
    cluster.wait_committed()
    os.listdir(cluster.get_path(0))
    cluster.cut_link(0)
    write_file(cluster.get_path(0, "scan.las"), os.urandom(4 << 20))
    call_as(ALICE_UID, os.mkdir, cluster.get_path(0, "drafts"), 0o700)
    call_as(ALICE_UID, write_file, cluster.get_path(0, "drafts/salaries.xlsx"), b"alice's private file")
    call_as(BOB_UID, os.mkdir, cluster.get_path(1, "drafts"))
    call_as(BOB_UID, write_file, cluster.get_path(1, "drafts/plan.dwg"), b"bob's drawing")
    call_as(BOB_UID, os.rename, cluster.get_path(1, "drafts"), cluster.get_path(1, "issued"))
    cluster.wait_committed()
    cluster.heal_link(0) if IS_CONTROL else force_replay(cluster)
    cluster.wait_committed()

    tree = cluster.read_tree(1)
    del tree["scan.las"]
    print_tree("office1", tree)
    print("conflicts:", [(conflict["cause"], conflict["copy_path"], "applied" * conflict["applied"]) for conflict in cluster.list_conflicts()])
    print("mode of issued:", oct(os.stat(cluster.get_path(1, "issued")).st_mode))
    violations = [] if "drafts/salaries.xlsx" in tree else ["drafts/salaries.xlsx does not exist"]
    if isinstance(try_call_as(CAROL_UID, read_file, cluster.get_path(1, "issued/salaries.xlsx")), bytes):
        violations.append("carol reads alice's private file as issued/salaries.xlsx")
    if try_call_as(BOB_UID, read_file, cluster.get_path(1, "issued/plan.dwg")) != b"bob's drawing":
        violations.append("bob cannot read issued/plan.dwg")
    return violations


run_scenario(check_directories)
