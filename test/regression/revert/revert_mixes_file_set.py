"""Bob, Alice and Bob again edit a geodatabase. The revert of Bob's changes leaves its members at different times, and lists nothing.

Each save appends its number to the members that it changes. With --control Bob does not edit again, and the set is kept and listed.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import mark_start_time, revert_changes, run_and_commit

# Bob adds a layer, and Alice adds features to it. Bob then changes only her table.
SAVES = ((BOB_UID, "catalog schema"), (ALICE_UID, "features"), (BOB_UID, "features"))


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir site.gdb; cd site.gdb; echo 0 | tee catalog schema features")
    states, start_time = [cluster.read_tree(1)], mark_start_time(cluster)
    for number, (uid, members) in enumerate(SAVES[:2] if IS_CONTROL else SAVES, 1):
        run_and_commit(cluster, uid, f"cd site.gdb; echo {number} | tee -a {members}", office=int(uid == ALICE_UID))
        states.append(cluster.read_tree(1))
    revert_changes(cluster, "/", start_time)
    return ["the geodatabase is in a state that it never had"] * (cluster.read_tree(1) not in states)


run_scenario(check_revert)
