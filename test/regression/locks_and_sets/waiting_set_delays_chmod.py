"""Alice saves a shapefile, and root then runs chmod 600 on it. 4 s later Bob reads it in another office.

He must be refused. With --control her save is committed before the chmod.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, run_shell

SAVE = "umask 0; printf {0} > roads.shp; printf {0} > roads.dbf"


def check_restriction(cluster):
    run_shell("chmod 777 .", cluster.get_path(0))
    run_shell(SAVE.format("old"), cluster.get_path(0), uid=ALICE_UID)
    cluster.wait_committed()
    run_shell(SAVE.format("new"), cluster.get_path(0), uid=ALICE_UID)
    if IS_CONTROL:
        cluster.wait_committed()
    run_shell("chmod 600 roads.shp roads.dbf", cluster.get_path(0))
    time.sleep(4)
    content = run_shell("cat roads.shp", cluster.get_path(1), uid=BOB_UID, check=False).stdout
    return [f"Bob has read {content!r} 4 s after the chmod"] * bool(content)


run_scenario(check_restriction)
