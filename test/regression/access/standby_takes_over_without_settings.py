"""A standby is down while a share excludes its office. It returns during an outage, gets in sync, takes over, and serves the excluded files.

With --control the standby returns before the link is cut.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, try_call_as
from harness.reverts import run_and_commit


def check_takeover(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir hr; echo salaries > hr/pay.xlsx; ls -R")
    standby, path = cluster.get_office_status(0)["standby"], cluster.get_path(0, "hr/pay.xlsx")
    cluster.run_dev("kill", standby)
    cluster.run_in_office(1, "share", "add", "/hr", "HR", "--offices", "office1")
    if IS_CONTROL:
        cluster.restart_node(0, standby)
    time.sleep(6)
    cluster.cut_link(0)
    if not IS_CONTROL:
        cluster.restart_node(0, standby)
    require_condition((result := try_call_as(ALICE_UID, read_file, path)) == "EACCES", f"the read before the failover gives {result!r}, expected EACCES")
    cluster.fail_over(0)
    print("read after the failover:", result := try_call_as(ALICE_UID, read_file, path))
    return ["the excluded office serves hr/pay.xlsx"] * (result == b"salaries\n")


run_scenario(check_takeover)
