"""Two offices have the leases of different members when a profile makes them one set. Both get the profile, and then lose their links.

One office at a time may edit the set (docs/profiles.md). With --control office0 edits it once before the outage.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import Program, call_as

PROFILE = '[[sets]]\nprimary = ".job"\nmembers = [".pts"]\ndirectory = "_data"\nchildren = [".obs"]\n'
MEMBER_PAIRS = (("hill.job", "hill.pts"), ("dale.job", "dale_data/day1.obs"))


def check_exclusion(cluster):
    os.mkdir(cluster.get_path(1, "dale_data"))
    for members in MEMBER_PAIRS:
        for office, name in enumerate(members):
            call_as(0, write_file, cluster.get_path(office, name), b"first")
    cluster.wait_committed()
    time.sleep(4)  # The directory leases are returned.
    (profile_path := cluster.work_directory / "survey.toml").write_text(PROFILE)
    cluster.run_in_office(0, "profiles", "add", profile_path)
    time.sleep(3)
    for primary, _ in MEMBER_PAIRS * IS_CONTROL:
        call_as(0, edit_file, cluster.get_path(0, primary), b" second")
    cluster.cut_link(0, 1)
    programs, violations = (Program(0), Program(0)), []
    for members in MEMBER_PAIRS:
        results = [capture_error(programs[office].call, os.open, cluster.get_path(office, name), os.O_RDWR) for office, name in enumerate(members)]
        print(members, results)
        violations += [f"{members} are open for writing in two offices"] * ("EROFS" not in results)
    return violations


run_scenario(check_exclusion)
