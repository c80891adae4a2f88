"""The copy of a shapefile has a member of the outdated save itself, if the replaced version is from another program of that user.

With --control a colleague has saved that version.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.filesets import join_paths, load_members, save_members
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, format_result

MEMBERS = ["roads.shp", "roads.dbf", "roads.shx"]


def check_copy(cluster):
    os.umask(0)
    directories = [cluster.get_path(office, "gis") for office in (0, 1)]
    call_as(0, save_members, join_paths(directories[0], MEMBERS), b"initial")
    cluster.wait_committed()
    outdated, other = Program(ALICE_UID), Program(BOB_UID if IS_CONTROL else ALICE_UID)
    outdated.call(load_members, join_paths(directories[0], MEMBERS))
    other.call(load_members, join_paths(directories[0], MEMBERS))
    other.call(save_members, join_paths(directories[0], ["roads.dbf"]), b"other")
    other.exit()
    cluster.wait_committed()
    expected = cluster.read_tree(1, "gis")
    for member in MEMBERS:
        outdated.call(save_members, join_paths(directories[0], [member]), b"outdated")
        time.sleep(1)
    cluster.wait_committed()
    print_tree("after the outdated save", cluster.read_tree(1, "gis"))
    copy_paths = sorted(conflict["copy_path"] for conflict in cluster.list_conflicts() if not conflict.get("listed"))
    require_condition(copy_paths, "the outdated save has made no visible copy")
    result = cluster.run_in_office(1, "conflicts", "resolve", "/" + copy_paths[-1], "--keep", "copy", check=False)
    print_tree(format_result(result), actual := cluster.read_tree(1, "gis"))
    return [f"{path} is {actual.get(path)}, expected {content}" for path, content in expected.items() if actual.get(path) != content]


run_scenario(check_copy)
