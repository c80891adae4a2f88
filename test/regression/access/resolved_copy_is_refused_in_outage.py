"""Bob was once refused a conflict copy. It is then resolved with --keep both, which lifts the limit. In a later outage he is still refused.

With --control he has never tried to open it.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user, try_call_as


def check_copy(cluster):
    run_shell("umask 0; echo text > pay.txt", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    with switch_user(CAROL_UID):
        descriptor = os.open(cluster.get_path(0, "pay.txt"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", cluster.get_path(0, "pay.txt"))
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_shell("mkdir -m 700 private; mv pay.txt private", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    (path,) = cluster.get_mount(0).glob("pay (conflict*")
    require_condition(IS_CONTROL or try_call_as(BOB_UID, read_file, path) == "EACCES", "bob can read the unresolved copy")
    cluster.run_program("conflicts", "resolve", path, "--keep", "both")
    cluster.wait_committed()
    read_file(path)
    time.sleep(2)
    cluster.cut_and_disconnect(0)
    result = try_call_as(BOB_UID, read_file, path)
    return [] if isinstance(result, bytes) else [f"bob gets {result}"]


run_scenario(check_copy)
