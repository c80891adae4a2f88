"""A failover just after the first of two programs in one redirection has exited keeps its output, which its close has acknowledged.

The script must fail, and the previous version must stay in the history. A killed script leaves the same file on a local disk.
With --control the primary dies after the script has exited.
"""

import os
import signal
import subprocess

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.versions import restore_each_version

# The built-in commands only hold the shell between its two children.
SCRIPT = "{ seq 250; echo written >&2; read line; seq 251 500; } > report.csv"
FIRST_LINE_COUNT, COMPLETE_LINE_COUNT = 250, 500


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
    expected = {"report.csv": "".join(f"{number + 1}\n" for number in range(COMPLETE_LINE_COUNT if IS_CONTROL else FIRST_LINE_COUNT)).encode()}
    violations = [f"office{office} has {tree}" for office in (0, 1) if (tree := cluster.read_tree(office, "reports")) != expected]
    violations += [f"the script has the exit status {script.returncode}"] * ((script.returncode == 0) != IS_CONTROL)
    cluster.run_in_office(0, "end-session", "/reports/report.csv", check=False)  # the lost handle keeps its lock
    return violations + ["the previous version is lost"] * (b"previous\n" not in restore_each_version(cluster, 0, "reports/report.csv"))


run_scenario(check_report)
