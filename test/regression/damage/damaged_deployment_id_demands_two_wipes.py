"""One bit flips in `credentials/deployment-id` of the standby. The operator follows the error message, and empties the data directory.

The filer must then survive an ordinary restart. --control omits the flip.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario


def check_restart(cluster):
    standby = cluster.get_office_status()["standby"]
    path = cluster.directory / "nodes" / standby / "credentials/deployment-id"
    require_condition(wait_until(path.exists, 20), f"{path} does not exist")
    cluster.run_dev("kill", standby)
    content = bytearray(path.read_bytes())
    content[3] ^= 0 if IS_CONTROL else 1
    path.write_bytes(content)
    violations = []
    for step, command in (("after the flip", "wipe"), ("with an empty data directory", "kill"), ("at the next restart", "kill")):
        cluster.run_dev("start", standby, "--no-wait", check=False)
        time.sleep(6)
        if error := cluster.get_node_status(standby).get("exit_error"):
            violations.append(f"{step}: {error}")
        cluster.run_dev(command, standby, check=False)
    return violations


run_scenario(check_restart)
