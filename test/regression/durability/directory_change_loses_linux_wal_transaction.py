"""A committed SQLite transaction in WAL mode on a Linux workstation must survive an earlier change of its directory on its filer.

That breaks the SMB lease of the log's index. With --control there is no change.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guestdatabase import check_transactions


def change_directory(cluster):
    if not IS_CONTROL:
        os.chmod(cluster.get_path(1, "project"), 0o1777)


run_scenario(lambda cluster: check_transactions(cluster, lambda _: change_directory(cluster)), "--smb")
