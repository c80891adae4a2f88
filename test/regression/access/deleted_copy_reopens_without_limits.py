"""Bob may delete a conflict copy whose original is in a private directory. He then reads it through an O_PATH descriptor.

With --control he does not delete it.
"""

import os

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program, run_shell, switch_user


def check_copy(cluster):
    run_shell("umask 0; echo secret > pay.txt", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    with switch_user(CAROL_UID):
        descriptor = os.open(cluster.get_path(0, "pay.txt"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", cluster.get_path(0, "pay.txt"))
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_shell("mkdir -m 700 private; mv pay.txt private", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    (path,), bob = cluster.get_mount(1).glob("pay (conflict*"), Program(BOB_UID)
    require_condition(capture_error(bob.call, read_file, path) == "EACCES", "bob can read the copy by its name")
    descriptor = bob.call(os.open, path, os.O_PATH)
    if not IS_CONTROL:
        bob.call(os.unlink, path)
    cluster.wait_committed()
    result = capture_error(bob.call, read_file, f"/proc/self/fd/{descriptor}")
    return [f"bob reads {result}"] if isinstance(result, bytes) else []


run_scenario(check_copy)
