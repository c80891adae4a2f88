"""Bob renames Alice's file and moves it into /bridge, and both steps commit together. `revert /bridge` deletes it, and restores nothing.

`activity` names a destination that the file does not have. With --control the first step commits before the second.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import contains_text
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import mark_start_time, revert_changes, run_and_commit

STEPS = ("mv inbox/scan.pdf inbox/survey.pdf", "mv inbox/survey.pdf bridge/")


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir inbox bridge; echo work of Alice > inbox/scan.pdf")
    start_time = mark_start_time(cluster)
    for script in STEPS if IS_CONTROL else ["; ".join(STEPS)]:
        run_and_commit(cluster, BOB_UID, script)
    print(cluster.run_in_office(0, "activity", "/", "--since", start_time).stdout)
    violations = ["`activity /bridge` does not list the move into /bridge"] * (not cluster.query_office(0, "activity", "/bridge", "--since", start_time)["changes"])
    revert_changes(cluster, "/bridge", start_time)
    return violations + ["Alice's file is in no directory"] * (not contains_text(cluster.read_tree(1), b"work of Alice"))


run_scenario(check_revert, "--shards", "1")
