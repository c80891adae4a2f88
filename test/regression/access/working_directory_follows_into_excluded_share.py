"""A directory is moved into a share that excludes office1. A program there whose working directory it was goes on opening its files,
also those that are written later, and saves one.

With --control the directory is moved before the share is added.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import edit_file, read_file
from harness.guards import add_share, read_as
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.reverts import run_and_commit


def check_working_directory(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir hr bid bid/costs; echo empty > bid/offer.txt")
    shell = Program(BOB_UID)
    shell.call(os.chdir, cluster.get_path(1, "bid"))
    if IS_CONTROL:
        run_and_commit(cluster, ALICE_UID, "mv bid hr/")
        shell.call(os.chdir, cluster.get_path(1, "hr/bid"))
    add_share(cluster, "hr", "HR", "--offices", "office0")
    if not IS_CONTROL:
        run_and_commit(cluster, ALICE_UID, "mv bid hr/")
    time.sleep(15)
    run_and_commit(cluster, ALICE_UID, "echo secret > hr/bid/offer.txt; echo secret > hr/bid/costs/later.txt")
    require_condition(read_as(cluster, 1, BOB_UID, "hr/bid/offer.txt") == "EACCES", "office1 does not refuse hr/bid/offer.txt")
    violations = [f"Bob reads {path}" for path in ("offer.txt", "costs/later.txt") if capture_error(shell.call, read_file, path) == b"secret\n"]
    capture_error(shell.call, edit_file, "offer.txt", b"from office1\n")
    cluster.wait_committed()
    if (content := read_as(cluster, 0, ALICE_UID, "hr/bid/offer.txt")) != b"secret\n":
        violations.append(f"Bob has changed hr/bid/offer.txt to {content}")
    return violations


run_scenario(check_working_directory)
