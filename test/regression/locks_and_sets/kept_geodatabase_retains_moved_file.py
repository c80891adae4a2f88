"""Keeping the copy of a geodatabase leaves a file that the cut-off user has moved into a new subdirectory.

With --control the subdirectory exists before the outage.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    directory = "index/new" if IS_CONTROL else "index"
    run_and_commit(cluster, 0, ALICE_UID, f"mkdir -p x.gdb/{directory}; echo base > x.gdb/a1.gdbtable; echo moved > x.gdb/a2.gdbtable")
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("umask 0; echo alice >> a1.gdbtable; mkdir -p index/new; mv a2.gdbtable index/new/; echo alice > index/a3.gdbtable",
              cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/a1.gdbtable")
    copy_path = find_copy(cluster)
    expected = cluster.read_tree(1, copy_path)
    cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/a1.gdbtable", "--keep", "copy")
    cluster.wait_committed()
    kept = cluster.read_tree(1, "project/x.gdb")
    return [f"x.gdb has {kept}, expected {expected}"] * (kept != expected)


run_scenario(check_resolution, "--lease-term", "10s")
