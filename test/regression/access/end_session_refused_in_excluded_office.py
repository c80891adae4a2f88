"""A file is open in office1 when a share excludes that office. It stays locked, and `end-session` is refused in both offices.

With --control the share admits both offices.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import open_and_close
from harness.guards import add_share, run_and_print
from harness.processes import ALICE_UID, BOB_UID, Program, try_call_as
from harness.reverts import run_and_commit


def check_end_session(cluster):
    def open_in_serving_office():
        return try_call_as(ALICE_UID, open_and_close, cluster.get_path(0, "hr/pay.txt"))

    run_and_commit(cluster, ALICE_UID, "mkdir hr; echo first > hr/pay.txt")
    Program(BOB_UID).call(os.open, cluster.get_path(1, "hr/pay.txt"), os.O_RDWR)
    add_share(cluster, "hr", "HR", "--offices", "office0,office1" if IS_CONTROL else "office0")
    require_condition(open_in_serving_office() == "EACCES", "hr/pay.txt is not locked")
    for office in (0, 1):
        run_and_print(cluster, office, "end-session", "/hr/pay.txt")
    return not wait_until(lambda: open_in_serving_office() == "opened", 10, 1)


run_scenario(check_end_session)
