"""A chmod 0600 in a cut-off office is rejected if another office saves the file after the term. It is listed,
its copy has the mode, and its repetition takes effect.

With --control no other office saves the file, and the chmod takes effect.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import edit_file, read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, call_as, try_call_as

SECRET = b"salaries"


def list_readable_paths(cluster):
    return [path for path in cluster.read_tree(0) if isinstance(try_call_as(BOB_UID, read_file, cluster.get_path(0, path)), bytes)]


def check_restriction():
    with start_cluster("--lease-term", "10s") as cluster:
        call_as(ALICE_UID, write_file, cluster.get_path(0, "pay.xlsx"), SECRET)
        cluster.wait_committed()
        cluster.cut_link(0)
        call_as(ALICE_UID, os.chmod, cluster.get_path(0, "pay.xlsx"), 0o600)
        cluster.wait_for_regrant()
        if not IS_CONTROL:
            call_as(CAROL_UID, edit_file, cluster.get_path(1, "pay.xlsx"), b" and notes")
        cluster.heal_link(0)
        cluster.wait_committed()
        time.sleep(1)
        readable_paths = list_readable_paths(cluster)
        if IS_CONTROL:
            return [f"Bob reads {path}" for path in readable_paths]
        conflicts = [(conflict["original_path"], conflict["cause"]) for conflict in cluster.list_conflicts()]
        checks = {
            f"Bob reads {readable_paths}, expected only the original": readable_paths == ["pay.xlsx"],
            f"the conflicts are {conflicts}": ("pay.xlsx", "permissions") in conflicts,
            "a version is missing": sorted(cluster.read_tree(1).values()) == [SECRET, SECRET + b" and notes"],
        }
        call_as(ALICE_UID, os.chmod, cluster.get_path(0, "pay.xlsx"), 0o600)
        checks["Bob reads a file after the second chmod"] = not list_readable_paths(cluster)
        return [violation for violation, is_correct in checks.items() if not is_correct]


run_script(check_restriction)
