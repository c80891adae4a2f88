"""Bob renames Alice's file and edits it with a program that saves by rename. Carol then creates a file under the former name.

A revert of Bob's changes must keep the renamed file, whose former name it cannot restore. With --control Bob saves in place.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import contains_text
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID
from harness.reverts import mark_start_time, revert_changes, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir bridge; echo work of Alice > bridge/report.txt")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "mv bridge/report.txt bridge/report-2026.txt")
    run_and_commit(cluster, BOB_UID, "echo edit >> bridge/report-2026.txt" if IS_CONTROL else "sed -i '$a edit' bridge/report-2026.txt")
    run_and_commit(cluster, CAROL_UID, "echo next year > bridge/report.txt")
    revert_changes(cluster, "/", start_time)
    return ["Alice's file has neither its former nor its new name"] * (not contains_text(cluster.read_tree(1), b"work of Alice"))


run_scenario(check_revert)
