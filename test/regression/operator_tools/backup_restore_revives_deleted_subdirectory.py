"""After the restore of a backup, an edited *.gdb lacks a subdirectory that has been deleted since.

With --control the subdirectory is newer than the backup.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import edit_file, print_tree
from harness.processes import run_shell


def check_document(cluster):
    mount, creation = cluster.get_mount(0), "mkdir -p g.gdb/sub; printf v1 > g.gdb/sub/index"
    run_shell("mkdir g.gdb; printf v1 > g.gdb/table; " + ("" if IS_CONTROL else creation), mount)
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_shell(f"{creation}; rm -r g.gdb/sub; printf v2 > g.gdb/table", mount)
    cluster.wait_committed()
    time.sleep(7)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    edit_file(mount / "g.gdb/table", b"+edit")
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    return next(path for path, content in tree.items() if content == b"v2+edit").removesuffix("table") + "sub/index" in tree


run_scenario(check_document, *RECOVERY_FLAGS)
