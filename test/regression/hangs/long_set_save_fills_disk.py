"""A program copies a geodatabase that is larger than the filer's free space, at a tenth of the link's rate. No write may fail.

With --control the directory has another suffix.
"""

import os
import time

from harness.checks import IS_CONTROL, get_errno_name
from harness.cluster import DISK_FAULT_FLAGS, run_scenario


def check_copy(cluster):
    for node in ("office0-a", "office0-b"):
        cluster.mount_tmpfs(node, 400)
    cluster.start(*DISK_FAULT_FLAGS, "--cache-size", "128MiB")
    os.mkdir(directory := cluster.get_path(0, "x.dir" if IS_CONTROL else "x.gdb"))
    for index in range(400):
        try:
            with open(f"{directory}/a{index}.gdbtable", "wb", buffering=0) as file:
                file.write(os.urandom(1 << 20))
                time.sleep(0.2)
        except OSError as error:
            return [f"file {index} fails with {get_errno_name(error)}; the office has uploaded {cluster.get_office_status(0)['wan_bytes_up'] >> 20} MiB"]
    return []


run_scenario(check_copy, starts_cluster=False)
