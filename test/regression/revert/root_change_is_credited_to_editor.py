"""Bob has a file open for writing when an administrator restricts it. `activity` names Bob, and the revert of his changes lifts the restriction.

With --control Bob has closed the file.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.reverts import mark_start_time, revert_changes, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "echo SECRET > pay.xlsx")
    start_time, editor = mark_start_time(cluster), Program(BOB_UID)
    editor.call(os.open, cluster.get_path(0, "pay.xlsx"), os.O_RDWR)
    if IS_CONTROL:
        editor.exit()
    time.sleep(3)
    run_and_commit(cluster, 0, "chmod 600 pay.xlsx")
    if not IS_CONTROL:
        editor.exit()
    time.sleep(3)
    changes = cluster.query_office(0, "activity", "/", "--since", start_time, "--user", BOB_UID)["changes"]
    revert_changes(cluster, "/", start_time)
    mode = os.stat(cluster.get_path(1, "pay.xlsx")).st_mode & 0o777
    return [f"Bob has changed nothing, but has the rows {changes}"] * bool(changes) + [f"the mode is {mode:o}, expected 600"] * (mode != 0o600)


run_scenario(check_revert)
