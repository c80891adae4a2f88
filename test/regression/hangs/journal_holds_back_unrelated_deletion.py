"""A program that has a SQLite database open edits and deletes an unrelated file beside it. Other offices still read that file 20 s later, and cannot create its name.

With --control the database is in another directory.
"""

import os

from harness.checks import wait_until
from harness.cluster import run_scenario
from harness.files import write_file
from harness.jobs import run_job
from harness.processes import BOB_UID, try_call_as


def check_deletion(cluster):
    _program = run_job(cluster)  # noqa: F841 (it keeps running)
    if wait_until(lambda: not os.path.exists(cluster.get_path(1, "site/job.txt")), 20):
        return []
    return [f"office1 has job.txt 20 s after its deletion; a save of that name gives {try_call_as(BOB_UID, write_file, cluster.get_path(1, 'site/job.txt'), b'next')}"]


run_scenario(check_deletion)
