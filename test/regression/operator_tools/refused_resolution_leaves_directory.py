"""The copy of a geodatabase has a subdirectory that the original lacks, and a member of the original is open.

The refused `conflicts resolve --keep copy` must change nothing. With --control the copy has no such subdirectory.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_shell
from harness.project import find_copy, run_and_commit


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb x.gdb/index; echo base | tee x.gdb/table x.gdb/index/part")
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("echo alice >> table", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    cluster.wait_for_regrant()
    run_and_commit(cluster, 1, BOB_UID, "echo bob >> x.gdb/table")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    if not IS_CONTROL:
        run_and_commit(cluster, 1, BOB_UID, "rm -r x.gdb/index")
    copy_path, editor = find_copy(cluster), Program(BOB_UID)
    expected = cluster.read_tree(1, "project/x.gdb")
    editor.call(os.open, cluster.get_path(1, "project/x.gdb/table"), os.O_RDWR)
    result = cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", check=False)
    editor.exit()
    require_condition("in use by" in format_result(result), f"expected a refusal for the open member, got {format_result(result)}")
    cluster.wait_committed()
    kept = cluster.read_tree(1, "project/x.gdb")
    return [f"x.gdb has {kept}, expected {expected}"] * (kept != expected)


run_scenario(check_resolution, "--lease-term", "10s")
