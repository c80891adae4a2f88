"""Alice has a rejected *.gdb open during the restore of a backup. Bob has saved the original since, with new subdirectories.
Her office has not cached their files.

The original must have all of Bob's save or none of it. With --control the hub is rebuilt from its own object store.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import print_tree, save_through_descriptor, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell
from harness.project import run_and_commit


def check_document(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -p x.gdb/sub; printf base | tee x.gdb/table x.gdb/index x.gdb/sub/part")
    backup_id = cluster.create_backup()
    document, editor = cluster.get_path(0, "project/x.gdb"), Program(ALICE_UID)
    cluster.read_tree(0)
    descriptor = editor.call(os.open, f"{document}/table", os.O_RDWR)
    cluster.cut_link(0)
    editor.call(save_through_descriptor, descriptor, b"+alice")
    editor.call(write_file, f"{document}/index", b"alice")
    cluster.wait_for_regrant()
    run_and_commit(cluster, 1, BOB_UID, "printf +bob >> x.gdb/table; mkdir -p x.gdb/new/deep; printf bob | tee x.gdb/new/part x.gdb/new/deep/part")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    time.sleep(7)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    if IS_CONTROL:
        cluster.rebuild_hub()
    else:
        cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    editor.call(save_through_descriptor, descriptor, b"+again")
    editor.exit()
    cluster.wait_committed()
    time.sleep(3)
    print_tree("office1", cluster.read_tree(1, "project"))
    backup_tree = {"index": b"base", "sub/": None, "sub/part": b"base", "table": b"base"}
    bob_tree = backup_tree | {"table": b"base+bob", "new/": None, "new/part": b"bob", "new/deep/": None, "new/deep/part": b"bob"}
    original = cluster.read_tree(1, "project/x.gdb")
    return [f"x.gdb has {original}, expected {bob_tree} or {backup_tree}"] * (original not in (bob_tree, backup_tree))


run_scenario(check_document, *RECOVERY_FLAGS, "--lease-term", "8s")
