"""Just after one of three hub nodes has died, Bob at once reads a conflict copy whose original is in a private directory.

With --control no node dies.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import HUB_NODES, run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user, try_call_as


def make_private_copy(cluster, directory):
    run_shell(f"umask 0; mkdir {directory}; echo secret > {directory}/pay.txt", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    with switch_user(CAROL_UID):
        descriptor = os.open(cluster.get_path(0, f"{directory}/pay.txt"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", cluster.get_path(0, f"{directory}/pay.txt"))
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_shell("mkdir -m 700 private; mv pay.txt private", cluster.get_path(0, directory), ALICE_UID)
    cluster.wait_committed()
    (path,) = cluster.get_mount(1).glob(f"{directory}/pay (conflict*")
    read_file(path)  # Root's read caches the contents, and is not checked.
    return path


def check_copies(cluster):
    paths, violations = {node: make_private_copy(cluster, node) for node in HUB_NODES}, []
    for node, path in paths.items():
        if not IS_CONTROL:
            cluster.run_dev("kill", node)
        start = time.monotonic()
        if isinstance(result := try_call_as(BOB_UID, read_file, path), bytes):
            violations.append(f"without {node}, bob reads {result} after {time.monotonic() - start:.1f} s")
        if not IS_CONTROL:
            cluster.run_dev("start", node)
            time.sleep(5)
    return violations


run_scenario(check_copies, "--hubs", "3", "--shards", "4")
