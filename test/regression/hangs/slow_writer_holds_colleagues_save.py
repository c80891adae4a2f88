"""Alice's import keeps appending to one table of a geodatabase. Bob saves and closes another table.

Within 45 s the other office must read Bob's save or label its version stale, and `wait-committed` must succeed.
With --control Alice has saved no other member before her import.
"""

import os
import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell
from harness.project import run_and_commit


def append_rows(path):
    with open(path, "ab", buffering=0) as file:
        while True:
            file.write(b"row\n")
            time.sleep(0.5)


def check_publication(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; for index in 1 2 3; do echo old > x.gdb/a$index.gdbtable; done")
    cluster.read_tree(1)
    time.sleep(3)
    directory, other_path, violations = cluster.get_path(0, "project/x.gdb"), cluster.get_path(1, "project/x.gdb/a3.gdbtable"), []
    (importer := Program(ALICE_UID)).start_call(append_rows, f"{directory}/a1.gdbtable")
    time.sleep(1)
    run_shell("true" if IS_CONTROL else "echo alice >> a2.gdbtable", directory, ALICE_UID)
    time.sleep(5)
    run_shell("echo bob >> a3.gdbtable", directory, BOB_UID)
    if not wait_until(lambda: b"bob" in read_file(other_path) or os.getxattr(other_path, "user.leasefs.stale") == b"true", 45, 1):
        violations.append("45 s after Bob's close, office1 reads the previous version with stale=false")
    if not cluster.try_wait_committed(10):
        violations.append("wait-committed times out")
    importer.process.kill()
    return violations


run_scenario(check_publication)
