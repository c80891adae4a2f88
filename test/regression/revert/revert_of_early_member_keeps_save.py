"""Alice saves roads.shp before a time, and roads.dbf after it. The administrator reverts only roads.shp since that time.

The set must lose all of that save. With --control the administrator names roads.dbf.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import ALICE_UID, format_result, run_shell


def check_revert(cluster):
    run_shell("umask 0; printf old > roads.shp; printf old > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("printf new > roads.shp", cluster.get_path(0), ALICE_UID)
    start_time = mark_time().isoformat()
    run_shell("printf new > roads.dbf", cluster.get_path(0), ALICE_UID)
    cluster.wait_committed()
    result = cluster.run_in_office(0, "revert", "/roads.dbf" if IS_CONTROL else "/roads.shp", "--user", ALICE_UID, "--since", start_time, check=False)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree} after {format_result(result)}"] * (tree != {"roads.shp": b"old", "roads.dbf": b"old"})


run_scenario(check_revert)
