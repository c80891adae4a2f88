"""An office deletes a file while the hub is stopped, and a backup is then restored. The file returns.

The acknowledged deletion must take effect, or be listed as a conflict. With --control the hub is rebuilt from its own object store.
"""

import os

from harness.backups import create_backup, restart_hub, stop_hub
from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file


def check_deletion(cluster):
    write_file(cluster.get_path(0, "notes.txt"), b"notes")
    backup_id = create_backup(cluster)
    stop_hub(cluster)
    os.unlink(cluster.get_path(0, "notes.txt"))
    restart_hub(cluster, None if IS_CONTROL else backup_id)
    return ["the deletion has no effect, and is not listed"] * ("notes.txt" in cluster.read_tree(1) and not cluster.list_conflicts())


run_scenario(check_deletion)
