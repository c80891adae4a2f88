"""A committed SQLite transaction in WAL mode on a Linux workstation must survive an earlier query by a program on its filer.

That program's open breaks the SMB lease of the log's index. With --control it does not run.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import execute_once
from harness.guestdatabase import DATABASE_PATH, QUERY, check_transactions
from harness.processes import call_as


def query_on_filer(cluster):
    if not IS_CONTROL:
        print("query on the filer:", call_as(0, execute_once, cluster.get_path(1, DATABASE_PATH), QUERY))


run_scenario(lambda cluster: check_transactions(cluster, lambda _: query_on_filer(cluster)), "--smb")
