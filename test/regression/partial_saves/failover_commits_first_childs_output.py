"""A failover just after the first of two programs in one redirection has exited must not make its output the current version.

With --control the primary dies after the script has exited.
"""

import os
import signal
import subprocess

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import run_shell

# The built-in commands only hold the shell between its two children.
SCRIPT = "{ seq 250; echo written >&2; read line; seq 251 500; } > report.csv"
PREVIOUS_LINE_COUNT, COMPLETE_LINE_COUNT = 1, 500


def check_report(cluster):
    os.mkdir(directory := cluster.get_path(0, "reports"))
    run_shell("echo previous > report.csv", directory)
    cluster.wait_committed()
    primary = cluster.get_office_status(0)["primary"]
    process_id = cluster.get_node_status(primary)["process_id"]
    script = subprocess.Popen(["sh", "-ec", SCRIPT], cwd=directory, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    script.stderr.readline()
    if not IS_CONTROL:
        os.kill(process_id, signal.SIGKILL)
    script.communicate(b"\n")
    if IS_CONTROL:
        os.kill(process_id, signal.SIGKILL)
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)
    cluster.wait_committed()
    line_counts = {name: content.count(b"\n") for name, content in cluster.read_tree(1, "reports").items()}
    print(f"exit status: {script.returncode}; line counts in office1: {line_counts}")
    return line_counts["report.csv"] not in (PREVIOUS_LINE_COUNT, COMPLETE_LINE_COUNT)


run_scenario(check_report)
