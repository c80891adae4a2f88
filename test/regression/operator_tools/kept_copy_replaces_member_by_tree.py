"""A cut-off user replaces a file of a geodatabase by a tree of directories, and a colleague adds a file to that tree in the copy.

`conflicts resolve --keep copy` must change nothing while a member is open, and otherwise install the whole tree and remove the copy.
With --control the tree has a new name.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; echo base | tee x.gdb/table x.gdb/index")
    cluster.read_tree(0)
    cluster.cut_link(0)
    name = "other" if IS_CONTROL else "Index"
    run_shell(f"umask 0; echo alice >> table; rm index; mkdir -p {name}/deep/er {name}/empty; echo 1 > {name}/a; echo 2 > {name}/deep/er/b",
              cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/table")
    copy_path, editor = find_copy(cluster), Program(BOB_UID)
    run_shell(f"echo 3 > {name}/deep/c", cluster.get_path(1, copy_path))
    cluster.wait_committed()
    original, copy = cluster.read_tree(1, "project/x.gdb"), cluster.read_tree(1, copy_path)

    def resolve_and_compare(expected):
        print(format_result(cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", check=False)))
        cluster.wait_committed()
        return [f"x.gdb has {kept}, expected {expected}" for kept in [cluster.read_tree(1, "project/x.gdb")] if kept != expected]

    editor.call(os.open, cluster.get_path(1, "project/x.gdb/table"), os.O_RDWR)
    violations = resolve_and_compare(original)
    editor.exit()
    violations += resolve_and_compare(copy)
    run_and_commit(cluster, 0, ALICE_UID, f"echo 4 >> x.gdb/{name}/deep/er/b")
    expected = {**copy, f"{name}/deep/er/b": b"2\n4\n"}
    violations += [f"office0 has {kept}, expected {expected}" for kept in [cluster.read_tree(0, "project/x.gdb")] if kept != expected]
    return violations + [f"project has {names}" for names in [os.listdir(cluster.get_path(1, "project"))] if names != ["x.gdb"]]


run_scenario(check_resolution, "--lease-term", "10s")
