"""A committed SQLite transaction in WAL mode on a Linux workstation must survive an idle period and a listing of its directory.

After 10 idle seconds the filer breaks the SMB leases of ordinary files. With --control the connection is not idle between its transactions.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guestdatabase import check_transactions

IDLE_SECONDS = 12

run_scenario(lambda cluster: check_transactions(cluster, lambda _: time.sleep(0 if IS_CONTROL else IDLE_SECONDS)), "--smb")
