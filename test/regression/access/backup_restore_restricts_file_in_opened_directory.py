"""A save does not change the mode of its file after the owner has opened its directory to others.

A file of mode 0666 in a private directory is open during the restore of a backup, which has both with these modes. Afterwards
its owner makes the directory public, and saves. With --control the file is opened after the restore.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import read_file, save_through_descriptor, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as


def check_access(cluster):
    directory, path, remote_path = cluster.get_path(0, "bid"), cluster.get_path(0, "bid/plan.dwg"), cluster.get_path(1, "bid/plan.dwg")
    call_as(ALICE_UID, os.mkdir, directory, 0o700)
    call_as(ALICE_UID, write_file, path, b"base\n")
    cluster.wait_committed()
    time.sleep(4)
    backup_id, editor = cluster.create_backup(), Program(ALICE_UID)
    if not IS_CONTROL:
        descriptor = editor.call(os.open, path, os.O_RDWR)
    cluster.stop_hub()
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    cluster.wait_committed()
    if IS_CONTROL:
        descriptor = editor.call(os.open, path, os.O_RDWR)
    call_as(ALICE_UID, os.chmod, directory, 0o755)
    cluster.wait_committed()
    require_condition(try_call_as(BOB_UID, read_file, remote_path) == b"base\n", "Bob cannot read the file after the chmod")
    editor.call(save_through_descriptor, descriptor, b"edit\n")
    editor.call(os.close, descriptor)
    cluster.wait_committed()
    content = try_call_as(BOB_UID, read_file, remote_path)
    return [] if content == b"base\nedit\n" else [f"after the save Bob gets {content!r}, and the mode is {os.stat(remote_path).st_mode:o}"]


run_scenario(check_access, *RECOVERY_FLAGS)
