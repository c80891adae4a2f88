"""`user block NAME` succeeds and blocks nobody if the logon name consists of digits, as a staff number does.

The command takes the name for a UID. With --control the name starts with a letter.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import format_result

USER_NAME = "e104233" if IS_CONTROL else "104233"


def rename_user(cluster, name, new_name):
    cluster.stop_filers(0)
    for node in ("office0-a", "office0-b"):
        config_path = cluster.get_config_path(node)
        config_path.write_text(config_path.read_text().replace(f"name = '{name}'", f"name = '{new_name}'"))
        cluster.run_dev("start", node, "--no-wait")
    cluster.wait_serving(0)
    cluster.wait_paired(0)


def check_block(cluster):
    rename_user(cluster, "bob", USER_NAME)
    session = cluster.connect_user(0, USER_NAME)
    session.write_file("before.txt", b"contents")
    cluster.wait_committed()
    print(cluster.run_in_office(0, "activity").stdout, end="")
    result = cluster.run_in_office(0, "user", "block", USER_NAME, check=False)
    time.sleep(6)
    status = capture_status(session.write_file, "after.txt", b"contents")
    print(f"user block: {format_result(result)}\nwrite after the block: {status or 'SUCCESS'}")
    return result.returncode == 0 and status is None


run_scenario(check_block, "--smb", "--offices", "1")
