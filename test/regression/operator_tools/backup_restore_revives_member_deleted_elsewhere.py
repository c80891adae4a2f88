"""After the restore of a backup, a member that another office has deleted does not return beside the newer members.

After the backup office1 rewrites a shapefile and a geodatabase, and deletes an index of each. office0 then edits them, also
while the hub is stopped. Both are in time, office0 4 s after office1. With --control office0 deletes the indexes.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_file_sets(cluster):
    def run_in_sets(office, script):
        for directory in ("shape", "site.gdb"):
            run_shell(script, cluster.get_path(office, directory))

    run_shell("mkdir shape site.gdb", cluster.get_mount(0))
    run_in_sets(0, "for name in r.shp r.dbf r.qix; do echo backup > $name; done")
    time.sleep(4)
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_in_sets(1, "echo office1 >> r.shp; echo office1 >> r.dbf")
    run_in_sets(0 if IS_CONTROL else 1, "rm r.qix")
    time.sleep(2)
    cluster.wait_committed()
    cluster.read_tree(0)
    run_in_sets(0, "echo office0 >> r.shp; echo office0 >> r.dbf")
    cluster.wait_committed()
    time.sleep(12)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    run_in_sets(0, "echo uncommitted >> r.dbf")
    expected = {path: content for path, content in cluster.read_tree(0).items() if "OFFLINE" not in path}
    cluster.run_dev("cut", "office0")
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(4)
    cluster.heal_link(0)
    time.sleep(8)
    cluster.wait_committed()
    tree = {path: content for path, content in cluster.read_tree(1).items() if "OFFLINE" not in path}
    print_tree("after the restore", tree)
    if not wait_until(lambda: not any(cluster.get_mount(1).glob("OFFLINE*")), 40):
        return ["office1 still lists the offline notice 40 s after its tree was read"]
    return [f"{path} is {content!r}, expected {expected.get(path)!r}" for path, content in tree.items() if "(conflict" not in path and content != expected.get(path)]


run_scenario(check_file_sets, *RECOVERY_FLAGS)
