"""An office that misses the wait after the restore of a backup shows an open set to nobody whom its directory excluded.

The directory is made private after the backup. With --control it is private in the backup.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import read_file, save_through_descriptor
from harness.processes import BOB_UID, run_shell, try_call_as


def check_restriction(cluster):
    mount = cluster.get_mount(0)
    run_shell(f"mkdir -m {700 if IS_CONTROL else 755} hr; echo public | tee hr/r.shp hr/r.dbf", mount)
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_shell("chmod 700 hr; echo SECRET | tee hr/r.shp hr/r.dbf", mount)
    descriptor = os.open(mount / "hr/r.dbf", os.O_RDWR)
    cluster.wait_committed()
    time.sleep(7)  # the hub confirms that it has archived the commits
    cluster.run_dev("cut", "office0")
    save_through_descriptor(descriptor, b"one more line\n")
    cluster.stop_hub()
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 4)
    cluster.heal_link(0)
    cluster.wait_committed()
    time.sleep(3)
    contents = {path: try_call_as(BOB_UID, read_file, path) for office in (0, 1) for path in (cluster.get_mount(office) / "hr").iterdir()}
    require_condition(b"SECRET" in read_file(mount / "hr/r.shp"), "the office does not show its own state of the set")
    return [f"Bob reads {path}" for path, content in contents.items() if isinstance(content, bytes) and b"SECRET" in content]


run_scenario(check_restriction, *RECOVERY_FLAGS, "--lease-term", "8s")
