"""After the restore of a backup, the saves of open files admit nobody whom their directories excluded (docs/recovery.md).

A directory is made private after the backup, and a file in it is open during the restore, with its saves committed.
The hub restricts that file. Its editor then saves again through the same descriptor. With --control it reopens the file first.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import read_file, save_through_descriptor
from harness.processes import BOB_UID, run_shell, try_call_as


def check_restriction(cluster):
    path, remote_path = cluster.get_path(0, "hr/pay.csv"), cluster.get_path(1, "hr/pay.csv")
    run_shell("mkdir hr; echo public > hr/pay.csv", cluster.get_mount(0))
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_shell("chmod 700 hr", cluster.get_mount(0))
    descriptor = os.open(path, os.O_RDWR)
    save_through_descriptor(descriptor, b"SECRET\n")
    cluster.wait_committed()
    time.sleep(12)  # the hub confirms that it has archived the commits
    require_condition(try_call_as(BOB_UID, read_file, remote_path) == "EACCES", "Bob can read the file before the restore")
    cluster.stop_hub()
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: try_call_as(0, read_file, remote_path) == b"public\nSECRET\n", 60), "the save has not committed")
    cluster.wait_committed()
    require_condition(try_call_as(BOB_UID, read_file, remote_path) == "EACCES", "Bob can read the first save")
    print(f"mode after the restore: {os.stat(remote_path).st_mode:o}")
    if IS_CONTROL:
        os.close(descriptor)
    time.sleep(4)
    if IS_CONTROL:
        descriptor = os.open(path, os.O_RDWR)
    save_through_descriptor(descriptor, b"one more line\n")
    os.close(descriptor)
    cluster.wait_committed()
    content = try_call_as(BOB_UID, read_file, remote_path)
    print(f"mode after the next save: {os.stat(remote_path).st_mode:o}")
    return [] if content == "EACCES" else [f"Bob reads {content!r}"]


run_scenario(check_restriction, *RECOVERY_FLAGS)
