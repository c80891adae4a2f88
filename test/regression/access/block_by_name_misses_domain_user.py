"""`user block NAME` succeeds with another UID, and the domain user of that name goes on changing files.

One user has the name of a Unix account of the filer, and the other a name of digits. With --control their names are neither.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.domain import DOMAIN_PASSWORD, run_domain_scenario
from harness.guards import SETTINGS_DELAY_SECONDS, run_and_print

USERS = ("backup1", "e40417") if IS_CONTROL else ("backup", "40417")


def check_block(cluster, domain):
    def make_directory(user, name):
        domain.run_smbclient(user, f"mkdir {name}")
        return os.path.isdir(cluster.get_path(0, name))

    for user in USERS:
        domain.run_tool("user", "create", user, DOMAIN_PASSWORD)
        require_condition(make_directory(user, f"{user}-before"), f"{user} cannot write before the block")
    cluster.wait_committed()
    run_and_print(cluster, 0, "activity", "/")
    blocked_users = [user for user in USERS if run_and_print(cluster, 0, "user", "block", user).returncode == 0]
    time.sleep(SETTINGS_DELAY_SECONDS)
    return [f"{user} has made a directory after the block" for user in blocked_users if make_directory(user, f"{user}-after")]


run_domain_scenario(check_block)
