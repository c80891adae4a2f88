"""Alice has a rejected *.gdb open during the restore of a backup. Bob has saved the original since, with new subdirectories.
Her office has cached their files.

The original must have all of Bob's save or none of it. With --control the hub is rebuilt from its own object store.
"""

import os
import time

from harness.checks import require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.rejected_documents import reject_after_backup, replace_hub


def check_document(cluster):
    bob_script = "printf +bob >> x.gdb/table; mkdir -p x.gdb/new/deep; printf bob | tee x.gdb/new/part x.gdb/new/deep/part"
    backup_id, document, editor, descriptor = reject_after_backup(cluster, bob_script)
    require_condition(wait_until(lambda: os.path.exists(f"{document}/new/deep/part"), 20), "office0 lacks new/deep/part")
    cluster.read_tree(0, "project/x.gdb/new")
    replace_hub(cluster, backup_id)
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
