"""What an office commits after the restore of a backup admits nobody whom its directories excluded (docs/recovery.md).

A directory is made private after the backup, and gets a shapefile, of which one member stays open.
The primary restarts while the hub is down. With --control it does not.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import read_file
from harness.processes import BOB_UID, run_shell, try_call_as

DIRECTORIES = ["hr"]


def check_restriction(cluster):
    mount = cluster.get_mount(0)
    run_shell("mkdir hr", mount)
    cluster.wait_committed()
    time.sleep(4)
    backup_id = cluster.create_backup()
    run_shell("chmod 700 hr", mount)
    for directory in DIRECTORIES:
        run_shell(f"mkdir -p {directory}; echo SECRET > {directory}/r.shp; echo SECRET > {directory}/r.dbf", mount)
    cluster.wait_committed()
    cluster.read_tree(0)
    os.open(mount / "hr/r.dbf", os.O_RDWR)
    time.sleep(12)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    if not IS_CONTROL:
        cluster.run_dev("start", cluster.kill_primary(0), "--no-wait")
        time.sleep(5)
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    cluster.wait_committed()
    print(run_shell("ls -lR hr", cluster.get_mount(1)).stdout)
    paths = [f"{directory}/r.{extension}" for directory in DIRECTORIES for extension in ("shp", "dbf")]
    return [f"Bob reads {path}: {content!r}" for path in paths if isinstance(content := try_call_as(BOB_UID, read_file, cluster.get_path(1, path)), bytes)]


run_scenario(check_restriction, *RECOVERY_FLAGS)
