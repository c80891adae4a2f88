"""After the restore of a backup, a save in a working directory that the backup lacks is acknowledged, and committed without a path.

It is in no listing and no conflict copy, and fsck fails. With --control the directory precedes the backup.
"""

import os

from harness.backups import create_backup, restart_hub, stop_hub
from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import contains_text, print_tree, write_file
from harness.processes import ALICE_UID, Program


def check_save(cluster):
    directory = cluster.get_mount(0) / "bridge"
    if IS_CONTROL:
        directory.mkdir()
    backup_id = create_backup(cluster)
    directory.mkdir(exist_ok=True)
    directory.chmod(0o777)
    os.chown(directory, ALICE_UID, ALICE_UID)
    if IS_CONTROL:
        backup_id = create_backup(cluster)
    cluster.wait_committed()
    shell = Program(ALICE_UID)
    shell.call(os.chdir, directory)
    stop_hub(cluster)
    restart_hub(cluster, backup_id)
    error = capture_error(shell.call, write_file, "plan.txt", b"a day of work")
    shell.exit()
    print("create, write, fsync and close:", error or "succeeded")
    cluster.wait_committed()
    for office in (0, 1):
        print_tree(f"office{office}", tree := cluster.read_tree(office))
    print("conflicts:", cluster.list_conflicts())
    violations = [] if error or contains_text(tree, b"a day of work") else ["the acknowledged save is in no file"]
    return violations + ["fsck fails"] * (not cluster.try_on_hub("fsck"))


run_scenario(check_save)
