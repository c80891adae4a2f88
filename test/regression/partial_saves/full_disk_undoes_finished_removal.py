"""`mv` or `rm` succeeds and exits. Another process then creates a file under the free name, and its write gets ENOSPC.

The acknowledged rename or deletion must stay in effect. With --control the disk has free space.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import contains_text, print_tree, read_tree, write_file
from harness.processes import run_process

SCRIPTS = {
    "moved": "mv order.csv ../processed/ && { dd of=order.csv status=none <<< new; true; }",
    "deleted": "rm order.csv && sync . && { dd of=order.csv status=none <<< new; true; }",
    "deleted_twice": "rm order.csv && { dd of=order.csv status=none <<< new; rm -f order.csv; }",
}


def check_removals(cluster):
    cluster.mount_tmpfs("office0-a", 200)
    cluster.start(*DISK_FAULT_FLAGS)
    require_condition(cluster.get_office_status()["primary"] == "office0-a", "office0-a is not the primary")
    mount, violations = cluster.get_mount(), []
    (mount / "processed").mkdir()
    for name in SCRIPTS:
        (mount / name).mkdir()
        write_file(mount / name / "order.csv", b"old order")
    cluster.wait_committed()
    time.sleep(4)
    if not IS_CONTROL:
        status = os.statvfs(cluster.get_data_directory("office0-a"))
        run_process(["fallocate", "-l", str(status.f_bavail * status.f_frsize - (10 << 20)), cluster.get_data_directory("office0-a") / "filler"])
    time.sleep(2)
    for name, script in SCRIPTS.items():
        print(name, run_process(["bash", "-c", f"cd {mount / name} && {script}"]).stderr.strip())
    if not IS_CONTROL:
        (cluster.get_data_directory("office0-a") / "filler").unlink()
    time.sleep(1)
    print_tree("office0 after 1 s", read_tree(mount))
    time.sleep(33)
    cluster.wait_committed()
    for office in (0, 1):
        print_tree(f"office{office}", read_tree(cluster.get_mount(office)))
        violations += [f"office{office}: {name}/order.csv has the removed contents" for name in SCRIPTS if contains_text(read_tree(cluster.get_mount(office) / name), b"old")]
    return violations


run_scenario(check_removals, starts_cluster=False)
