"""In an office that a share excludes, an ordinary user's `restore --at 0s` of a former path copies the share's present files to that path.

One directory is moved into the share, and the share's own directory had another name before it was shared. All secrets are written
after the office is excluded. With --control a mode restricts the directory instead of the share.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.guards import add_share, read_as, run_and_print
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import run_and_commit


def check_restore(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir -p new/pay projects/bid/costs; echo empty > new/pay/salaries.txt; echo empty > projects/bid/costs/total.txt")
    run_and_commit(cluster, ALICE_UID, "mv new hr; mv projects/bid hr/")
    if IS_CONTROL:
        run_and_commit(cluster, ALICE_UID, "chmod 700 hr")
    else:
        add_share(cluster, "hr", "HR", "--offices", "office0")
    run_and_commit(cluster, ALICE_UID, "for path in pay/salaries.txt pay/later.txt bid/costs/total.txt bid/costs/later.txt; do echo secret > hr/$path; done")
    require_condition(read_as(cluster, 1, BOB_UID, "hr/pay/salaries.txt") == "EACCES", "office1 does not refuse hr/pay/salaries.txt")
    for former_path in ("/new/pay", "/projects/bid/costs"):
        run_and_print(cluster, 1, "restore", former_path, "--at", "0s", uid=BOB_UID)
    paths = ("new/pay/salaries.txt", "new/pay/later.txt", "projects/bid/costs/total.txt", "projects/bid/costs/later.txt")
    return [f"Bob reads the restricted contents in {path}" for path in paths if read_as(cluster, 1, BOB_UID, path) == b"secret\n"]


run_scenario(check_restore)
