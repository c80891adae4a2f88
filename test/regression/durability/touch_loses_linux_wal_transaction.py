"""A committed SQLite transaction in WAL mode on a Linux workstation must survive an earlier touch of the log's index on its filer.

That breaks the SMB lease and changes the modification time. With --control there is no touch.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guestdatabase import DATABASE_PATH, check_transactions
from harness.processes import run_process


def touch_index(cluster):
    if not IS_CONTROL:
        run_process(["touch", cluster.get_path(1, f"{DATABASE_PATH}-shm")])


run_scenario(lambda cluster: check_transactions(cluster, lambda _: touch_index(cluster)), "--smb")
