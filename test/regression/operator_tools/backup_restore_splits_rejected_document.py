"""Alice has a rejected *.gdb open during the restore of a backup, and saves again. Her copies must have each member once,
and the members of one directory together.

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
    print_tree("office1", tree := cluster.read_tree(1))
    copies = {}
    for path, content in tree.items():
        if "(conflict" in path and isinstance(content, bytes):
            copies.setdefault(os.path.dirname(path), {})[os.path.basename(path)] = content
    expected = [{"part": b"base"}, {"index": b"alice", "table": b"base+alice+again"}]
    return [] if sorted(copies.values(), key=len) == expected else [f"the copies are {copies}, expected {expected}"]


run_scenario(check_document, *RECOVERY_FLAGS, "--lease-term", "8s")
