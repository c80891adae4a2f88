"""A private directory that is made and removed in one outage gives its owner and mode to another office's directory of that name.

Alice's scratch directory no longer exists when the link returns. Bob is then locked out of his own directory and file.
With --control she saves nothing in hers.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, format_result, run_shell


def check_access(cluster):
    run_shell("mkdir -m 777 job", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell("mkdir -m 700 export; " + "echo scratch > export/a.txt; " * (not IS_CONTROL) + "rm -r export", cluster.get_path(0, "job"), ALICE_UID)
    cluster.wait_for_regrant()
    run_shell("mkdir export; echo report > export/b.txt", cluster.get_path(1, "job"), BOB_UID)
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_committed()
    print(run_shell("sleep 2; ls -lnR", cluster.get_path(1, "job")).stdout)
    result = run_shell("cat export/b.txt", cluster.get_path(1, "job"), BOB_UID, check=False)
    return [f"Bob cannot read his file: {format_result(result)}"] * (result.returncode != 0)


run_scenario(check_access, "--lease-term", "8s")
