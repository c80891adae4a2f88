"""Bob saves a shapefile. `revert roads.shp` changes only that member, and succeeds. `restore roads.shp` would take the whole set.

With --control the path is the directory.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import mark_start_time, revert_changes, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir map; echo 10 features | tee map/roads.shp map/roads.shx map/roads.dbf")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "echo 3 features | tee map/roads.shp map/roads.shx map/roads.dbf")
    revert_changes(cluster, "/map" if IS_CONTROL else "/map/roads.shp", start_time)
    return ["the members are from different saves"] * (len(set(cluster.read_tree(1, "map").values())) > 1)


run_scenario(check_revert)
