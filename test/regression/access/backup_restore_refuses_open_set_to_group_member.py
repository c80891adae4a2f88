"""After the restore of a backup, a user whom the directory and the file admit can read an open set.

Bob is admitted through a supplementary group. With --control it is his primary group.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_process, run_shell

PROJECT_GID = BOB_UID if IS_CONTROL else 5000


def check_access(cluster):
    def read_members(office):
        return {name: run_process(["cat", cluster.get_path(office, f"bid/{name}")], BOB_UID, [PROJECT_GID], check=False) for name in ("r.shp", "r.dbf")}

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
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    cluster.wait_committed()
    require_condition(all("SECRET" in result.stdout for result in read_members(1).values()), "Bob cannot read the set in office1")
    return [f"{name} in office0: {format_result(result)}" for name, result in read_members(0).items() if result.returncode]


run_scenario(check_access, *RECOVERY_FLAGS)
