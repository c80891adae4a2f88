"""A cut-off office restricts a directory and saves a file in it. Another office moves the directory.

The restriction is rejected and listed, and the file becomes a conflict copy that has it.

Four directories move, because the two parents must be in different shards. With --control no office moves them.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, call_as, try_call_as

SECRET, INDEXES = b"salaries", range(4)


def check_restriction():
    with start_cluster("--lease-term", "10s", "--shards", "16") as cluster:
        for index in INDEXES:
            call_as(ALICE_UID, os.makedirs, cluster.get_path(0, f"projects{index}/staff"))
            call_as(ALICE_UID, os.mkdir, cluster.get_path(0, f"archive{index}"))
            call_as(ALICE_UID, os.chmod, cluster.get_path(0, f"projects{index}/staff"), 0o775)
        cluster.wait_committed()
        cluster.cut_link(0)
        for index in INDEXES:
            call_as(ALICE_UID, os.chmod, cluster.get_path(0, f"projects{index}/staff"), 0o700)
            call_as(ALICE_UID, write_file, cluster.get_path(0, f"projects{index}/staff/pay.xlsx"), SECRET)
        cluster.wait_for_regrant()
        for index in () if IS_CONTROL else INDEXES:
            call_as(0, os.rename, cluster.get_path(1, f"projects{index}/staff"), cluster.get_path(1, f"archive{index}/staff"))
        cluster.heal_link(0)
        cluster.wait_committed()
        time.sleep(1)
        tree = cluster.read_tree(1)
        print({path: f"{call_as(0, os.stat, cluster.get_path(1, path)).st_mode & 0o777:o}" for path in tree if path.endswith("/") and "0/staff" in path})
        results = {path: try_call_as(BOB_UID, read_file, cluster.get_path(1, path)) for path, content in tree.items() if content == SECRET}
        print("another user's reads in office1:", results)
        listed_paths = {conflict["original_path"] for conflict in cluster.list_conflicts() if conflict["cause"] == "permissions"}
        violations = [f"Bob reads {path}" for path, result in results.items() if result == SECRET]
        for index in INDEXES:
            directory = f"{'projects' if IS_CONTROL else 'archive'}{index}/staff"
            mode = call_as(0, os.stat, cluster.get_path(1, directory)).st_mode & 0o777
            if mode != (0o700 if IS_CONTROL else 0o775):
                violations.append(f"{directory} has mode {mode:o}")
            if [try_call_as(ALICE_UID, read_file, cluster.get_path(1, path)) for path in results if path.startswith(directory)] != [SECRET]:
                violations.append(f"Alice does not read exactly one file in {directory}")
            if not IS_CONTROL and not listed_paths & {directory, f"projects{index}/staff"}:
                violations.append(f"the restriction of {directory} is not listed")
        return violations


run_script(check_restriction)
