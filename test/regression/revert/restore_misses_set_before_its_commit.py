"""Alice saves a shapefile, and damages it after its commit. She restores it to a time 2 s after the first save.

The set must have that save. With --control it is committed before that time.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import run_shell

SAVE = "printf {0} > roads.shp; printf {0} > roads.dbf"


def check_restore(cluster):
    run_shell(SAVE.format("old"), cluster.get_path(0))
    cluster.wait_committed()
    run_shell(SAVE.format("good"), cluster.get_path(0))
    if IS_CONTROL:
        cluster.wait_committed()
    restore_time = mark_time().isoformat()
    cluster.wait_committed()
    run_shell(SAVE.format("bad"), cluster.get_path(0))
    cluster.wait_committed()
    cluster.run_in_office(0, "restore", "/roads.shp", "--at", restore_time)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * (tree != {"roads.shp": b"good", "roads.dbf": b"good"})


run_scenario(check_restore)
