"""Bob changes one table of a geodatabase. Alice then saves another in her office, and it is still uploading when the revert starts.

The revert waits for her commit, and then reverts Bob's table beneath it without listing the set. With --control her save commits first.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, format_result, run_shell
from harness.reverts import mark_start_time, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir site.gdb; echo no layer > site.gdb/catalog")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "echo layer roads >> site.gdb/catalog")
    run_shell("head -c 20000000 /dev/urandom > site.gdb/roads", cluster.get_mount(1), ALICE_UID)
    if IS_CONTROL:
        cluster.wait_committed()
    print(format_result(cluster.run_in_office(0, "revert", "/", "--user", BOB_UID, "--since", start_time, check=False)))
    cluster.wait_committed()
    catalog = (cluster.get_mount(1) / "site.gdb/catalog").read_bytes()
    return [f"the geodatabase has Alice's table, and the catalog {catalog!r}"] * (b"roads" not in catalog)


run_scenario(check_revert)
