"""Bob changes a directory's mode and renames it. An administrator then gives it to Alice with mode 0700, and she saves a file in it.

The revert of Bob's changes gives the directory back to Bob with mode 0755, and lists nothing. With --control Bob does not rename it.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell
from harness.reverts import mark_start_time, revert_changes, run_and_commit


def check_revert(cluster):
    name = "staff" if IS_CONTROL else "hr"
    run_and_commit(cluster, BOB_UID, "mkdir -m 755 staff")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "chmod 775 staff" + "; mv staff hr" * (not IS_CONTROL))
    run_and_commit(cluster, 0, f"chown {ALICE_UID} {name}; chmod 700 {name}", office=1)
    run_and_commit(cluster, ALICE_UID, f"echo SECRET > {name}/pay.xlsx")
    revert_changes(cluster, "/", start_time)
    return [f"Carol reads {path}" for path in run_shell("grep -rls SECRET .", cluster.get_mount(1), CAROL_UID, check=False).stdout.splitlines()]


run_scenario(check_revert)
