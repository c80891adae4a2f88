"""A shell redirection whose script exits with status 0 must be the current version after a failover.

The child writes everything, and its close succeeds. The primary dies before the shell closes its own descriptor, whose error no shell checks.
With --control the primary dies just after the script has exited.
"""

import os
import signal
import subprocess

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, run_shell

LINE_COUNT = 500
# The built-in commands only hold the shell at the point between its child's exit and its own close.
SCRIPT = f"{{ seq {LINE_COUNT}; echo written >&2; read line; }} > report.csv"


def check_report(cluster):
    os.mkdir(directory := cluster.get_path(0, "reports"))
    os.chown(directory, ALICE_UID, ALICE_UID)
    run_shell("echo previous > report.csv", directory, ALICE_UID)
    cluster.wait_committed()
    primary = cluster.get_office_status(0)["primary"]
    process_id = cluster.get_node_status(primary)["process_id"]
    script = subprocess.Popen(["sh", "-ec", SCRIPT], cwd=directory, user=ALICE_UID, group=ALICE_UID, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    script.stderr.readline()
    if not IS_CONTROL:
        os.kill(process_id, signal.SIGKILL)
    script.communicate(b"\n")
    if IS_CONTROL:
        os.kill(process_id, signal.SIGKILL)
    require_condition(script.returncode == 0, f"the script has exited with status {script.returncode}, expected 0")
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)
    cluster.wait_committed()
    line_counts = {name: content.count(b"\n") for name, content in cluster.read_tree(1, "reports").items()}
    print(f"line counts in office1: {line_counts}")
    return line_counts["report.csv"] != LINE_COUNT


run_scenario(check_report)
