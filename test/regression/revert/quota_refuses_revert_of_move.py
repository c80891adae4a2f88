"""Bob moves a directory out of one with a quota, and Alice uses the freed space. The revert fails, although a revert is exempt from quotas.

With --control Bob moves the files instead of their directory.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, format_result
from harness.reverts import mark_start_time, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir -p bridge/models other; head -c 600000 /dev/urandom > bridge/models/deck.dwg")
    cluster.run_in_office(0, "quota", "set", "/bridge", "1MB")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "mv bridge/models/* other" if IS_CONTROL else "mv bridge/models other")
    time.sleep(5)
    run_and_commit(cluster, ALICE_UID, "head -c 600000 /dev/urandom > bridge/plan.dwg")
    result = cluster.run_in_office(0, "revert", "/", "--user", BOB_UID, "--since", start_time, check=False)
    return [format_result(result)] * (result.returncode != 0)


run_scenario(check_revert)
