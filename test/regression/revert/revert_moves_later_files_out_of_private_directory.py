"""Bob moves a directory into a private one, and Alice then saves a new file in it. A revert of Bob's changes moves the directory back
with her file, which everybody can then read. The output does not mention it.

With --control Alice's file is beside the moved directory.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import contains_text, read_tree
from harness.guards import read_as, run_and_print
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, call_as
from harness.reverts import mark_start_time, run_and_commit


def check_revert(cluster):
    path = "projects/team/price.txt" if IS_CONTROL else "projects/team/bid/price.txt"
    run_and_commit(cluster, 0, f"mkdir -p projects/bid; mkdir -m 770 projects/team; chown {ALICE_UID}:{BOB_UID} projects/team")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "mv projects/bid projects/team/")
    run_and_commit(cluster, ALICE_UID, f"echo secret > {path}")
    require_condition(read_as(cluster, 1, CAROL_UID, path) == "EACCES", f"Carol can read {path}")
    run_and_print(cluster, 0, "revert", "/projects", "--user", BOB_UID, "--since", start_time)
    cluster.wait_committed()
    print("Carol reads", tree := call_as(CAROL_UID, read_tree, cluster.get_path(1, "projects")))
    return contains_text(tree, b"secret")


run_scenario(check_revert)
