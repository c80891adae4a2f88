"""After the restore of a backup, an edited file set lacks a member that had been deleted before its office listed the directory.

An earlier restore makes the office list it again. With --control the member is not in the backup.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import edit_file, print_tree
from harness.processes import run_shell


def restore_and_wait(cluster, backup_id):
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    cluster.wait_committed()


def check_file_set(cluster):
    mount = cluster.get_mount(0)
    run_shell("mkdir g.gdb; printf v1 | tee r.shp r.dbf g.gdb/r.shp g.gdb/r.dbf" + ("" if IS_CONTROL else " r.qix g.gdb/index"), mount)
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_shell("rm -f r.qix g.gdb/index; printf v2 | tee r.shp r.dbf g.gdb/r.shp g.gdb/r.dbf", mount)
    cluster.wait_committed()
    later_backup_id = cluster.create_backup()
    cluster.stop_hub()
    restore_and_wait(cluster, later_backup_id)
    cluster.read_tree(0)
    for path in ("r.dbf", "g.gdb/r.dbf"):
        edit_file(mount / path, b"+committed")
    cluster.stop_hub()
    for path in ("r.dbf", "g.gdb/r.dbf"):
        edit_file(mount / path, b"+uncommitted")
    expected = cluster.read_tree(0)
    restore_and_wait(cluster, backup_id)
    print_tree("office1", tree := cluster.read_tree(1))
    return {path: content for path, content in tree.items() if "(conflict" not in path} != expected


run_scenario(check_file_set, *RECOVERY_FLAGS)
