"""An office has edited the primary file of an added set, and must be able to edit it again in an outage.

It returned the leases of the members in the set's directory, as if it had only viewed them. With --control it has listed that directory.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file
from harness.processes import call_as, run_shell, try_call_as

PROFILE = '[[sets]]\nprimary = ".job"\nmembers = [".pts"]\ndirectory = "_data"\nchildren = [".obs"]\n'


def check_outage(cluster):
    (profile_path := cluster.work_directory / "survey.toml").write_text(PROFILE)
    cluster.run_in_office(0, "profiles", "add", profile_path)
    run_shell("mkdir hill_data; printf first | tee hill.job hill_data/day1.obs", cluster.get_path(1))
    cluster.wait_committed()
    time.sleep(4)  # The profile arrives, and the directory leases are returned.
    if IS_CONTROL:
        os.listdir(cluster.get_path(0, "hill_data"))
    call_as(0, edit_file, cluster.get_path(0, "hill.job"), b" second")
    time.sleep(4)
    cluster.cut_link(0)
    result = try_call_as(0, edit_file, cluster.get_path(0, "hill.job"), b" third")
    return [f"the edit in the outage has returned {result}"] * (result != b"first second")


run_scenario(check_outage)
