"""A program keeps a shapefile open, saves it, and damages it 2 s later. The administrator reverts its user since a time between the two.

The set must have the first save. With --control that save is committed before the time.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import run_shell

NAMES = ("roads.shp", "roads.dbf")


def save_members(descriptors, content):
    for descriptor in descriptors:
        os.pwrite(descriptor, content, 0)
        os.fsync(descriptor)


def check_revert(cluster):
    run_shell("printf base > roads.shp; printf base > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    descriptors = [os.open(cluster.get_path(0, name), os.O_RDWR) for name in NAMES]
    save_members(descriptors, b"good")
    if IS_CONTROL:
        cluster.wait_committed()
    start_time = mark_time().isoformat()
    save_members(descriptors, b"evil")
    for descriptor in descriptors:
        os.close(descriptor)
    cluster.wait_committed()
    cluster.run_in_office(0, "revert", "/", "--user", 0, "--since", start_time)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * any(tree[name] != b"good" for name in NAMES)


run_scenario(check_revert)
