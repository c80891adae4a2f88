"""Bob renames Alice's file, and she then restricts it. The revert of Bob's changes puts its contents under the former name, with the former mode.

With --control the same version is brought back by `restore`.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell
from harness.reverts import mark_start_time, revert_changes, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir staff; echo SECRET > staff/book1.xlsx")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "mv staff/book1.xlsx staff/pay.xlsx")
    run_and_commit(cluster, ALICE_UID, "chmod 600 staff/pay.xlsx")
    if IS_CONTROL:
        cluster.run_in_office(0, "restore", "/staff", "--at", start_time)
        cluster.wait_committed()
    else:
        revert_changes(cluster, "/", start_time)
    print(run_shell("ls -ln staff", cluster.get_mount(1)).stdout)
    return [f"Carol reads {path}" for path in run_shell("grep -rls SECRET .", cluster.get_mount(1), CAROL_UID, check=False).stdout.splitlines()]


run_scenario(check_revert)
