"""During an outage Bob deletes a file, and Alice creates another with its name. The log has only a `save` by Alice, so the search for
deleted files and `activity --user` miss Bob's deletion.

With --control the link works.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guards import run_and_print
from harness.processes import ALICE_UID, BOB_UID, run_shell
from harness.reverts import mark_start_time, run_and_commit


def check_activity(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir job; echo first > job/plan.txt")
    start_time = mark_start_time(cluster)
    if not IS_CONTROL:
        cluster.cut_link(0)
    run_shell("rm job/plan.txt", cluster.get_mount(0), BOB_UID)
    time.sleep(5)
    run_shell("echo second > job/plan.txt", cluster.get_mount(0), ALICE_UID)
    cluster.heal_link(0)
    cluster.wait_committed()
    run_and_print(cluster, 1, "activity", "/job", "--since", start_time)
    return not cluster.query_office(1, "activity", "/job", "--action", "delete", "--user", BOB_UID)["changes"]


run_scenario(check_activity)
