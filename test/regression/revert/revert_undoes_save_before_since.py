"""Alice saves a shapefile, and 5 s later damages it. The administrator reverts her since a time 4 s after the first save.

The set must have the first save. With --control 14 s lie between that save and the time.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import ALICE_UID, format_result, run_shell

SAVE = "umask 0; printf {0} > roads.shp; printf {0} > roads.dbf"


def check_revert(cluster):
    run_shell(SAVE.format("old"), cluster.get_path(0))
    cluster.wait_committed()
    run_shell(SAVE.format("good"), cluster.get_path(0), uid=ALICE_UID)
    time.sleep(14 if IS_CONTROL else 4)
    start_time = mark_time().isoformat()
    time.sleep(1)
    run_shell(SAVE.format("bad"), cluster.get_path(0), uid=ALICE_UID)
    time.sleep(13)
    result = cluster.run_in_office(0, "revert", "/", "--user", ALICE_UID, "--since", start_time, check=False)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree} after {format_result(result)}"] * (tree != {"roads.shp": b"good", "roads.dbf": b"good"})


run_scenario(check_revert)
