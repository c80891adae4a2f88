"""Bob reads a conflict copy whose document was saved by a rename, and then moved into a private directory while a public file took its name.

slow_save_restricts_copies requires the opposite while the original still exists. With --control no file takes the name.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user, try_call_as
from harness.project import run_and_commit


def check_copy(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -m 700 private; echo secret > pay.txt")
    with switch_user(CAROL_UID):
        descriptor = os.open(path := cluster.get_path(0, "project/pay.txt"), os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", path)
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_and_commit(cluster, 0, ALICE_UID, "cat pay.txt > save.tmp; mv save.tmp pay.txt")
    run_and_commit(cluster, 0, ALICE_UID, "mv pay.txt private" + ("" if IS_CONTROL else "; echo public > pay.txt"))
    copies = list(cluster.get_mount(1).glob("project/pay (conflict*"))
    require_condition(len(copies) == 1, f"the copies are {copies}, expected 1")
    return [f"Bob reads {result} from {copies[0]}"] if isinstance(result := try_call_as(BOB_UID, read_file, copies[0]), bytes) else []


run_scenario(check_copy)
