"""A refused `conflicts resolve --keep copy` removes the nested directories that it has made, and its repetition restores them.

With --control the original has never lost them.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_shell
from harness.project import find_copy, run_and_commit


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -p x.gdb/index/deep x.gdb/index/empty; echo base | tee x.gdb/table x.gdb/index/deep/part")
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
    copied = cluster.read_tree(1, copy_path)
    cluster.run_in_office(1, "conflicts", "list")
    cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy")
    cluster.wait_committed()
    resolved, names = cluster.read_tree(1, "project/x.gdb"), os.listdir(cluster.get_path(1, "project"))
    return [
        f"{description}: got {actual}, expected {reference}"
        for description, actual, reference in (("refusal", kept, expected), ("resolution", resolved, copied), ("project", names, ["x.gdb"]))
        if actual != reference
    ]


run_scenario(check_resolution, "--lease-term", "10s")
