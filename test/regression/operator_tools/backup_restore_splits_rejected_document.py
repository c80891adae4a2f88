"""After the restore of a backup, the office restores the file sets of its open files from its cache (docs/recovery.md).

Alice has a rejected *.gdb open during the restore, and saves again. One copy must have her whole document.
With --control the hub is rebuilt from its own object store.
"""

import os
import time

from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import print_tree, save_through_descriptor
from harness.rejected_documents import reject_after_backup, replace_hub


def check_document(cluster):
    bob_script = "printf +bob >> x.gdb/table"
    backup_id, _, editor, descriptor = reject_after_backup(cluster, bob_script)
    replace_hub(cluster, backup_id)
    editor.call(save_through_descriptor, descriptor, b"+again")
    editor.exit()
    cluster.wait_committed()
    time.sleep(3)
    print_tree("office1", cluster.read_tree(1, "project"))
    print(cluster.run_in_office(1, "conflicts", "list").stdout)
    expected = {"index": b"alice", "sub/": None, "sub/part": b"base", "table": b"base+alice+again"}
    documents = [cluster.read_tree(1, f"project/{name}") for name in os.listdir(cluster.get_path(1, "project"))]
    return [] if expected in documents else [f"no document equals {expected}"]


run_scenario(check_document, *RECOVERY_FLAGS, "--lease-term", "8s")
