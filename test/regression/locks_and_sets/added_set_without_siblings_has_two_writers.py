"""A profile makes one set of a primary file and the files in its directory, while another office has one of those open.

The write-open of the primary file must be refused. With --control the profile also has a member beside that file.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import open_and_close
from harness.processes import Program, run_shell, try_call_as

PROFILE = '[[sets]]\nprimary = ".job"\ndirectory = "_data"\nchildren = [".obs"]\n' + 'members = [".pts"]\n' * IS_CONTROL


def check_exclusion(cluster):
    run_shell("mkdir hill_data; echo first > hill.job", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("echo first > hill_data/day1.obs", cluster.get_path(1))
    editor = Program(0)
    editor.call(os.open, cluster.get_path(1, "hill_data/day1.obs"), os.O_RDWR)
    cluster.wait_committed()
    (profile_path := cluster.work_directory / "survey.toml").write_text(PROFILE)
    cluster.run_in_office(0, "profiles", "add", profile_path)
    time.sleep(4)
    result = try_call_as(0, open_and_close, cluster.get_path(0, "hill.job"))
    return [f"the write-open of hill.job has returned {result}"] * (result != "EACCES")


run_scenario(check_exclusion)
