"""An outdated save of a geodatabase with a subdirectory makes one partial copy for each directory, and keeping one mixes the original.

With --control it has no subdirectory.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.filesets import join_paths, load_members, save_members
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, format_result

MEMBERS = ["x.gdb/a", "x.gdb/b"] + (["x.gdb/c", "x.gdb/d"] if IS_CONTROL else ["x.gdb/index/c", "x.gdb/index/d"])


def check_copy(cluster):
    os.umask(0)
    directories = [cluster.get_path(office, "gis") for office in (0, 1)]
    call_as(0, save_members, join_paths(directories[0], MEMBERS), b"initial")
    cluster.wait_committed()
    outdated, other = Program(ALICE_UID), Program(BOB_UID)
    outdated.call(load_members, join_paths(directories[0], MEMBERS))
    other.call(load_members, join_paths(directories[1], MEMBERS))
    other.call(save_members, join_paths(directories[1], MEMBERS), b"other")
    other.exit()
    cluster.wait_committed()
    expected = cluster.read_tree(1, "gis")
    call_as(ALICE_UID, save_members, join_paths(directories[0], MEMBERS), b"alice")  # The program that has read would be refused for a minute.
    cluster.wait_committed()
    print_tree("after the outdated save", cluster.read_tree(1, "gis"))
    copy_paths = sorted(conflict["copy_path"] for conflict in cluster.list_conflicts() if not conflict.get("listed"))
    require_condition(copy_paths, "the outdated save has made no visible copy")
    result = cluster.run_in_office(1, "conflicts", "resolve", "/" + copy_paths[-1], "--keep", "copy", check=False)
    print_tree(format_result(result), actual := cluster.read_tree(1, "gis"))
    return [f"{path} is {actual.get(path)}, expected {content}" for path, content in expected.items() if actual.get(path) != content]


run_scenario(check_copy)
