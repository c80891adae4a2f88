"""After a takeover by a filer with an empty disk, new directories become "name-collision" copies, although no other office has acted.

An office makes directories with drawings in an outage within the term, and its standby's disk is replaced. The primary crashes just after
the link has returned, and comes back with its disk, so it can replay its whole log. With --control the standby keeps its disk.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import write_file

DIRECTORY_COUNT = 30


def check_replay(cluster):
    os.listdir(cluster.get_path(0))
    cluster.cut_link(0)
    for index in range(DIRECTORY_COUNT):
        os.mkdir(cluster.get_path(0, f"job{index}"))
        os.mkdir(cluster.get_path(0, f"job{index}/sheets"))
        write_file(cluster.get_path(0, f"job{index}/sheets/plan.dwg"), b"drawing %d" % index)
    write_file(cluster.get_path(0, "scan.las"), os.urandom(8 << 20))
    primary, standby = (cluster.get_office_status(0)[role] for role in ("primary", "standby"))
    cluster.run_dev("kill", standby)
    if not IS_CONTROL:
        cluster.run_dev("wipe", standby)
    cluster.run_dev("link", "office0", "--rtt", "400ms", "--link-rate", "5Mbit")
    cluster.run_dev("heal", "office0", "--no-wait")
    require_condition(cluster.wait_for_mode("write-through"), "the primary does not write through after 30 s")
    wait_until(lambda: cluster.query_office(1, "locks", "/")["locks"] or os.listdir(cluster.get_path(1)), 10)
    cluster.run_dev("kill", primary)
    cluster.run_dev("link", "office0", "--rtt", "10ms", "--link-rate", "100Mbit")
    cluster.run_dev("start", standby, "--no-wait")
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)
    cluster.wait_committed(120)

    tree = cluster.read_tree(1)
    print("visible copies:", [(conflict["cause"], conflict["copy_path"]) for conflict in cluster.list_conflicts() if not conflict["applied"]][:6])
    missing = [index for index in range(DIRECTORY_COUNT) if tree.get(f"job{index}/sheets/plan.dwg") != b"drawing %d" % index]
    return [f"jobN/sheets/plan.dwg is not at its path for N in {missing}"] if missing else []


run_scenario(check_replay)
