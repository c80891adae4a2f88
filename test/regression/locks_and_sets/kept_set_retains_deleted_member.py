"""Keeping a copy leaves a member that its user has deleted after the link returned, while the set was still open.

With --control she deletes it during the outage.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import save_through_descriptor
from harness.processes import ALICE_UID, Program, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; echo base > x.gdb/a1.gdbtable; echo deleted > x.gdb/a1.spx")
    editor = Program(ALICE_UID)
    descriptor = editor.call(os.open, cluster.get_path(0, "project/x.gdb/a1.gdbtable"), os.O_RDWR)
    cluster.cut_link(0)
    editor.call(save_through_descriptor, descriptor, b"alice")
    if IS_CONTROL:
        editor.call(os.unlink, cluster.get_path(0, "project/x.gdb/a1.spx"))
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/a1.gdbtable")
    run_shell("rm -f x.gdb/a1.spx", cluster.get_path(0, "project"), ALICE_UID)
    editor.exit()
    cluster.wait_committed()
    copy_path = find_copy(cluster)
    expected = cluster.read_tree(1, copy_path)
    cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/a1.gdbtable", "--keep", "copy")
    cluster.wait_committed()
    kept = cluster.read_tree(1, "project/x.gdb")
    return [f"x.gdb has {kept}, expected {expected}"] * (kept != expected)


run_scenario(check_resolution, "--lease-term", "10s")
