"""Alice has saved the .shp of a shapefile and is writing its .dbf. Bob's write-open in another office must not get half of that save.

With --control he opens it after her save.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, run_shell, try_call_as
from harness.project import run_and_commit


def check_save(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "printf old | tee roads.shp roads.dbf")
    alice = Program(ALICE_UID)
    descriptor = alice.call(os.open, cluster.get_path(0, "project/roads.dbf"), os.O_RDWR)
    alice.call(os.write, descriptor, b"new")
    alice.call(write_file, cluster.get_path(0, "project/roads.shp"), b"new")
    if not IS_CONTROL:
        print(try_call_as(BOB_UID, open_and_close, cluster.get_path(1, "project/roads.shp")))
    trees = [cluster.read_tree(1, "project")]
    alice.call(os.close, descriptor)
    call_as(BOB_UID, open_and_close, cluster.get_path(1, "project/roads.shp"))
    return [f"Bob sees {tree}" for tree in [*trees, cluster.read_tree(1, "project")] if len(set(tree.values())) > 1]


run_scenario(check_save)
