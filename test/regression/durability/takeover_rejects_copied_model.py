"""A takeover from the hub's records moves the acknowledged log of a model that is being copied into a conflict copy, although nobody else uses it.

The office's standby is down. A program copies a model into a new directory, Tower_backup first, and the primary fails before it reaches Tower.rvt.
Trigger: Tower.rvt does not exist yet, so only the new directory's lease covers that name. --control copies it first.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.takeover import stop_standby

MEMBERS = ["Tower.rvt"] * IS_CONTROL + ["Tower_backup/eperms.dat", "Tower_backup/Tower.slog"]


def check_takeover(cluster):
    cluster.run_dev("link", "office1", "--rtt", "150ms")
    replace_primary = stop_standby(cluster, 1)
    os.makedirs(cluster.get_path(1, "copy/Tower_backup"))
    for name in MEMBERS:
        write_file(cluster.get_path(1, f"copy/{name}"), b"saved")
    replace_primary()
    files = {name: content for name, content in cluster.read_tree(0, "copy").items() if content is not None}
    return [f"the directory has {files}"] if files != dict.fromkeys(MEMBERS, b"saved") else []


run_scenario(check_takeover)
