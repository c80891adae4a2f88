"""An uncommitted rmdir from before the restore of a backup removes a directory of the restored tree.

The directory is empty in the backup. With --control the office does not remove it.
"""

from harness.backups import create_backup, restart_hub, stop_hub
from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree


def check_tree(cluster):
    directory = cluster.get_mount(0) / "job/incoming"
    directory.mkdir(parents=True)
    backup_id, backup_tree = create_backup(cluster), cluster.read_tree(1)
    stop_hub(cluster)
    if not IS_CONTROL:
        directory.rmdir()
    restart_hub(cluster, backup_id)
    print_tree("restored tree", tree := cluster.read_tree(1))
    return [f"{name} of the backup is missing" for name in backup_tree if name not in tree]


run_scenario(check_tree)
