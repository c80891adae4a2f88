"""After a failover, a save that it has interrupted must not hold up the chmod and rename of an unrelated directory."""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import ALICE_UID, Program

MAX_SECONDS = 10


def check(cluster):
    os.umask(0)
    alice, document = Program(ALICE_UID), cluster.get_path(0, "site/plan.dwg")
    os.mkdir(cluster.get_path(0, "tender"), 0o700)
    os.mkdir(cluster.get_path(0, "site"))
    alice.call(write_file, document, b"old contents")
    cluster.wait_committed()
    alice.call(os.open, document, os.O_RDWR)
    alice.call(write_file, cluster.get_path(0, "site/save.tmp"), b"new contents")
    alice.call(os.rename, document, cluster.get_path(0, "site/plan.bak"))
    if not IS_CONTROL:
        cluster.fail_over_and_connect(0)
    start = time.monotonic()
    os.chmod(cluster.get_path(0, "tender"), 0o777)
    os.rename(cluster.get_path(0, "tender"), cluster.get_path(0, "published"))
    elapsed_seconds = time.monotonic() - start
    print(f"the chmod and the rename took {elapsed_seconds:.1f} s")
    return elapsed_seconds > MAX_SECONDS


run_scenario(check)
