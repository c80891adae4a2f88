"""Files are open for reading while the hub is down, and a backup with their earlier versions is restored.

The handles must stay labeled stale while their office reloads its catalog. With --control no backup is restored.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file

NAMES = [f"job{index}/plan.dwg" for index in range(8)]


def save_files(cluster, content):
    for name in NAMES:
        os.makedirs(os.path.dirname(cluster.get_path(0, name)), exist_ok=True)
        write_file(cluster.get_path(0, name), content)
    cluster.wait_committed()


def check_labels(cluster):
    def count_current_labels():
        return sum(capture_error(os.getxattr, descriptor, "user.leasefs.stale") == b"false" for descriptor in descriptors)

    save_files(cluster, b"backup")
    time.sleep(6)  # each hub node stores its record every 5 s
    backup_id = cluster.create_backup()
    save_files(cluster, b"later")
    descriptors = [os.open(cluster.get_path(1, name), os.O_RDONLY) for name in NAMES]
    require_condition(all(os.read(descriptor, 100) == b"later" for descriptor in descriptors), "office1 lacks the later versions")
    cluster.stop_hub()
    require_condition(wait_until(lambda: count_current_labels() == 0, 30), "a handle is not labeled stale after 30 s without the hub")
    if not IS_CONTROL:
        cluster.restore_backup(backup_id)
    is_mislabeled = wait_until(count_current_labels, 10, 0.005)
    for descriptor in descriptors:
        os.close(descriptor)
    if not IS_CONTROL:
        is_restored = wait_until(lambda: all(capture_error(read_file, cluster.get_path(1, name)) == b"backup" for name in NAMES), 90)
        require_condition(is_restored, "office1 does not show the backup after 90 s")
    return ["a handle of a version that the restore has removed is labeled current"] * is_mislabeled


run_scenario(check_labels, "--hubs", "3")
