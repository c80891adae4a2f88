"""A program that has a SQLite database open edits and deletes an unrelated file beside it. A failover 4 s later undoes the deletion.

With --control the database is in another directory.
"""

import time

from harness.checks import wait_until
from harness.cluster import run_scenario
from harness.files import read_file
from harness.jobs import run_job
from harness.processes import ALICE_UID, try_call_as


def check_deletion(cluster):
    _program = run_job(cluster)  # noqa: F841 (it keeps running)
    time.sleep(4)
    cluster.fail_over(0)
    is_back = wait_until(lambda: try_call_as(ALICE_UID, read_file, cluster.get_path(0, "site/job.txt")) == b"job done", 38, 0.5)
    return ["the deleted job.txt is back"] if is_back else []


run_scenario(check_deletion)
