"""A cut-off user replaces a file of a geodatabase by a directory. `conflicts resolve --keep copy` must install that version.

With --control the directory has a new name.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, format_result, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; echo base | tee x.gdb/table x.gdb/index")
    cluster.read_tree(0)
    cluster.cut_link(0)
    name = "other" if IS_CONTROL else "index"
    run_shell(f"umask 0; echo alice >> table; rm index; mkdir {name}; echo alice > {name}/part", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/table")
    expected = cluster.read_tree(1, copy_path := find_copy(cluster))
    print(format_result(cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", check=False)))
    cluster.wait_committed()
    kept = cluster.read_tree(1, "project/x.gdb")
    return [f"x.gdb has {kept}, expected {expected}"] * (kept != expected)


run_scenario(check_resolution, "--lease-term", "10s")
