"""A conflict copy whose original is in a private directory must not become readable when the original is deleted.

With --control it is not deleted.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user, try_call_as
from harness.project import find_copy, run_and_commit


def check_copy(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "echo secret > pay.txt")
    with switch_user(CAROL_UID):
        descriptor = os.open(path := cluster.get_path(0, "project/pay.txt"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", path)
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -m 700 private; mv pay.txt private")
    if not IS_CONTROL:
        run_and_commit(cluster, 0, ALICE_UID, "rm private/pay.txt")
    result = try_call_as(BOB_UID, read_file, cluster.get_path(1, find_copy(cluster)))
    return [f"bob reads {result}"] if isinstance(result, bytes) else []


run_scenario(check_copy)
