"""Bob saves a Revit model and a member in its backup directory, which he keeps open. The revert fails for that member, and changes the model.

With --control he has closed the member.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.reverts import mark_start_time, revert_changes, run_and_commit

MEMBERS = ("tower.rvt", "tower_backup/elements.dat")


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, f"mkdir tower_backup; echo first | tee {' '.join(MEMBERS)}")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, f"echo second | tee {' '.join(MEMBERS)}")
    if not IS_CONTROL:
        Program(BOB_UID).call(os.open, cluster.get_path(0, MEMBERS[1]), os.O_RDWR)
    revert_changes(cluster, "/", start_time)
    tree = cluster.read_tree(1)
    return ["the members are from different saves"] * (len({tree[member] for member in MEMBERS}) > 1)


run_scenario(check_revert)
