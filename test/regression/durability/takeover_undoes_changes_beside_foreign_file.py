"""A takeover from the hub's records undoes acknowledged deletions, renames and saves, if another office has written a file of the same stem.

Alice's office has written plan.dwg and plan.pdf. Bob's office, whose standby is down, deletes, renames or saves plan.dwg under a valid lease.
Its primary fails before the commit, and the standby returns and continues from the hub's copy of the log. Nobody else does anything.
The deleted and the renamed file are back, with no conflict listed, and the save is only in a conflict copy.
Each kind of change has one thread, which goes from directory to directory, so that its last change is uncommitted at the failure.
Trigger: plan.pdf. --control names it other.pdf.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.takeover import stop_standby

SIBLING = "other.pdf" if IS_CONTROL else "plan.pdf"
EXPECTED_FILES = {"delete": {}, "rename": {"issued.dwg": b"alice"}, "save": {"plan.dwg": b"alice bob"}}
DIRECTORY_COUNT, CHANGE_SECONDS = 12, 4


def change_file(kind, directory):
    if kind == "delete":
        os.unlink(f"{directory}/plan.dwg")
    elif kind == "rename":
        os.rename(f"{directory}/plan.dwg", f"{directory}/issued.dwg")
    else:
        with open(f"{directory}/plan.dwg", "r+b") as file:
            file.read()
            file.write(b" bob")


def check_takeover(cluster):
    def change_files(kind):
        """Returns the directories in which the change has been acknowledged."""
        directories = []
        while time.monotonic() < end_time and len(directories) < DIRECTORY_COUNT:
            directories.append(f"{kind}{len(directories)}")
            change_file(kind, cluster.get_path(1, directories[-1]))
        return directories

    for directory in (f"{kind}{index}" for kind in EXPECTED_FILES for index in range(DIRECTORY_COUNT)):
        os.mkdir(cluster.get_path(0, directory))
        for name in ("plan.dwg", SIBLING):
            write_file(cluster.get_path(0, f"{directory}/{name}"), b"alice")
    cluster.wait_committed()
    time.sleep(4)
    cluster.read_tree(1)
    cluster.run_dev("link", "office1", "--rtt", "250ms")
    replace_primary = stop_standby(cluster, 1)
    end_time = time.monotonic() + CHANGE_SECONDS
    with ThreadPoolExecutor() as executor:
        changed = dict(zip(EXPECTED_FILES, executor.map(change_files, EXPECTED_FILES)))
    replace_primary()
    print("Changed:", changed, "Conflicts:", [(conflict["cause"], conflict["copy_path"]) for conflict in cluster.list_conflicts()])
    violations = []
    for kind, expected in EXPECTED_FILES.items():
        for directory in changed[kind]:
            files = {name: content for name, content in cluster.read_tree(0, directory).items() if name != SIBLING}
            if files != expected:
                violations.append(f"{directory} has {files}, expected {expected}")
    return violations


run_scenario(check_takeover)
