"""Bob must not read a member of a *.gdb copy whose original is in a private directory, also through O_PATH after deleting it.

With --control he does not delete it.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program, run_shell, switch_user
from harness.project import find_copy, run_and_commit


def check_member(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir pay.gdb; echo secret > pay.gdb/table")
    with switch_user(CAROL_UID):
        descriptor = os.open(path := cluster.get_path(0, "project/pay.gdb/table"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", path)
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -m 700 private; mv pay.gdb private")
    path, bob = cluster.get_path(1, f"{find_copy(cluster)}/table"), Program(BOB_UID)
    results = {"by name": capture_error(bob.call, read_file, path)}
    descriptor = bob.call(os.open, path, os.O_PATH)
    if not IS_CONTROL:
        print("unlink error:", capture_error(bob.call, os.unlink, path))
    cluster.wait_committed()
    results["by descriptor"] = capture_error(bob.call, read_file, f"/proc/self/fd/{descriptor}")
    return [f"bob reads {result} {method}" for method, result in results.items() if isinstance(result, bytes)]


run_scenario(check_member)
