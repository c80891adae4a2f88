"""Alice has a rejected *.gdb open during the restore of a backup, and then makes a subdirectory in it.

The original must equal the backup. Her copies must have her files, and none of the subdirectories that Bob has made in the original.
With --control the hub is rebuilt from its own object store.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import print_tree, save_through_descriptor, write_file
from harness.rejected_documents import reject_after_backup, replace_hub


def check_document(cluster):
    bob_script = "printf +bob >> x.gdb/table; mkdir -p x.gdb/new/deep; printf bob | tee x.gdb/new/part x.gdb/new/deep/part"
    backup_id, document, editor, descriptor = reject_after_backup(cluster, bob_script)
    require_condition(wait_until(lambda: os.path.exists(f"{document}/new/deep/part"), 20), "office0 lacks new/deep/part")
    cluster.read_tree(0, "project/x.gdb/new")
    replace_hub(cluster, backup_id)
    editor.call(os.mkdir, f"{document}/own")
    editor.call(write_file, f"{document}/own/part", b"alice")
    editor.call(save_through_descriptor, descriptor, b"+again")
    editor.exit()
    cluster.wait_committed()
    time.sleep(3)
    print_tree("office1", tree := cluster.read_tree(1))
    backup_tree = {"index": b"base", "sub/": None, "sub/part": b"base", "table": b"base"}
    bob_tree = backup_tree | {"table": b"base+bob", "new/": None, "new/part": b"bob", "new/deep/": None, "new/deep/part": b"bob"}
    original, expected = cluster.read_tree(1, "project/x.gdb"), bob_tree if IS_CONTROL else backup_tree
    copies = {(os.path.basename(path), content) for path, content in tree.items() if "(conflict" in path and content is not None}
    expected_copies = {("index", b"alice"), ("part", b"base"), ("part", b"alice"), ("table", b"base+alice+again")}
    violations = [f"x.gdb has {original}, expected {expected}"] * (original != expected)
    violations += [f"{path} is Bob's" for path in tree if "(conflict" in path and ("/new" in path or "/deep" in path)]
    if not IS_CONTROL and (names := os.listdir(cluster.get_path(1, "project"))) != ["x.gdb"]:
        violations.append(f"the restored directory has {names}, expected only x.gdb")
    return violations + [f"the copies have {copies}, expected {expected_copies}"] * (copies != expected_copies)


run_scenario(check_document, *RECOVERY_FLAGS, "--lease-term", "8s")
