"""Alice makes and removes subdirectories of a geodatabase whose save becomes a copy. Bob's original must stay as it is.

With --control she changes no directory.
"""

import os

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import save_through_descriptor
from harness.processes import ALICE_UID, Program, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_original(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -p x.gdb/index; echo base > x.gdb/a1.gdbtable")
    editor = Program(ALICE_UID)
    descriptor = editor.call(os.open, cluster.get_path(0, "project/x.gdb/a1.gdbtable"), os.O_RDWR)
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("true" if IS_CONTROL else "mkdir -p empty new/deep; echo alice > new/deep/a", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    editor.call(save_through_descriptor, descriptor, b"alice")
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/a1.gdbtable")
    run_shell("true" if IS_CONTROL else "rmdir x.gdb/index", cluster.get_path(0, "project"), ALICE_UID, check=False)
    editor.exit()
    cluster.wait_committed()
    if not wait_until(lambda: list(cluster.read_tree(1, "project/x.gdb")) == ["a1.gdbtable", "index/"], 15):
        return [f"the original has {list(cluster.read_tree(1, 'project/x.gdb'))}"]
    copied = cluster.read_tree(1, copy_path := find_copy(cluster))
    cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/a1.gdbtable", "--keep", "copy")
    kept = cluster.read_tree(1, "project/x.gdb")
    return [f"the copy had {copied}, and keeping it gives {kept}"] * (kept != copied or not (IS_CONTROL or {"empty/", "new/deep/a"} <= set(kept)))


run_scenario(check_original, "--lease-term", "10s")
