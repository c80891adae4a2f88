"""A committed SQLite transaction in WAL mode on a Linux workstation must survive an earlier query through another SMB connection.

That connection's open breaks the SMB lease of the log's index. With --control there is no query.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guestdatabase import QUERY, SQLITE_COMMAND, check_transactions


def query_on_second_mount(cluster, guest):
    guest.mount_share("/other", cluster, 1, "bob")
    if not IS_CONTROL:
        print("query on the second mount:", guest.try_script(f"{SQLITE_COMMAND.replace('/share/', '/other/')} '{QUERY}' 2>&1"))


run_scenario(lambda cluster: check_transactions(cluster, lambda guest: query_on_second_mount(cluster, guest)), "--smb")
