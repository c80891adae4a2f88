"""After the restore of a backup, an open set admits nobody whom its directories excluded, also after a takeover.

The office misses the wait, and its primary is killed after the restore. With --control the primary keeps running.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, run_process, run_shell

PROJECT_GID = 5000


def check_access(cluster):
    def read_members(office):
        return {name: run_process(["cat", cluster.get_path(office, f"bid/{name}")], BOB_UID, check=False) for name in ("r.shp", "r.dbf")}

    mount = cluster.get_mount(0)
    run_shell(f"umask 0; mkdir bid; chown {ALICE_UID}:{PROJECT_GID} bid; echo public > bid/r.shp; echo public > bid/r.dbf", mount)
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_shell("chmod 770 bid; echo SECRET >> bid/r.shp", mount, ALICE_UID)
    editor = Program(ALICE_UID)
    editor.call(save_through_descriptor, editor.call(os.open, mount / "bid/r.dbf", os.O_RDWR), b"SECRET\n")
    cluster.wait_committed()
    time.sleep(12)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    cluster.cut_and_disconnect(0)
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 4)
    cluster.heal_link(0)
    time.sleep(8)
    cluster.wait_committed()
    require_condition(all(result.returncode for result in read_members(0).values()), "Bob can read the set before the failover")
    if not IS_CONTROL:
        cluster.fail_over_and_connect(0)
    time.sleep(3)
    return [f"Bob reads {name}: {result.stdout!r}" for name, result in read_members(0).items() if "SECRET" in result.stdout]


run_scenario(check_access, *RECOVERY_FLAGS, "--lease-term", "10s")
