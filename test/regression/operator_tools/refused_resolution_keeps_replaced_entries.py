"""Each side of a geodatabase's conflict replaces a different file by a directory.

`conflicts resolve --keep copy` must change nothing while a member is open, and must then install that version in both offices.
With --control no file is replaced.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; echo base | tee x.gdb/table x.gdb/index x.gdb/tiles")
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("umask 0; echo alice >> table" + "; rm index; mkdir index; echo alice > index/part" * (not IS_CONTROL), cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "cd x.gdb; echo bob >> table" + "; rm tiles; mkdir -p tiles/level; echo bob | tee tiles/b tiles/level/c" * (not IS_CONTROL))
    copy_path, editor = find_copy(cluster), Program(BOB_UID)
    original, copy = cluster.read_tree(1, "project/x.gdb"), cluster.read_tree(1, copy_path)

    def resolve_and_compare(expected):
        print(format_result(cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", check=False)))
        cluster.wait_committed()
        trees = [cluster.read_tree(office, "project/x.gdb") for office in (0, 1)]
        return [f"x.gdb has {kept}, expected {expected}" for kept in trees if kept != expected]

    editor.call(os.open, cluster.get_path(1, "project/x.gdb/table"), os.O_RDWR)
    violations = resolve_and_compare(original)
    editor.exit()
    violations += resolve_and_compare(copy)
    violations += [f"{conflict['copy_path']} is unresolved" for conflict in cluster.query_office(1, "conflicts", "list")["conflicts"] or []]
    return violations + ["fsck has failed"] * (not cluster.try_on_hub("fsck"))


run_scenario(check_resolution, "--lease-term", "10s")
