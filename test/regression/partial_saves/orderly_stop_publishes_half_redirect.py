"""An orderly stop of the primary makes half of a shell redirection the current version of a document.

`for ...; do COMMAND; done > report.csv` is one save, and the shell still has the file open when the filer gets SIGTERM. The script's next
write fails. The head must be the previous version. With --control one process writes all parts. With --kill the filer gets SIGKILL.
"""

import os
import signal
import subprocess
import sys
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, run_shell

PARTS_LOOP = "for part in $(seq 100); do seq 10; sleep 0.2; done"
REPORT_COUNT, PREVIOUS_LINE_COUNT = 3, 3000


def check_reports(cluster):
    os.mkdir(directory := cluster.get_path(0, "reports"))
    os.chown(directory, ALICE_UID, ALICE_UID)
    names = [f"report{index}.csv" for index in range(REPORT_COUNT)]
    for name in names:
        run_shell(f"seq {PREVIOUS_LINE_COUNT} > {name}", directory, ALICE_UID)
    cluster.wait_committed()
    primary = cluster.get_office_status(0)["primary"]
    process_id = cluster.get_node_status(primary)["process_id"]
    command = PARTS_LOOP + (" | cat" if IS_CONTROL else "")
    scripts = [subprocess.Popen(["sh", "-ec", f"{command} > {name}"], cwd=directory, user=ALICE_UID, group=ALICE_UID, stderr=subprocess.DEVNULL) for name in names]
    time.sleep(3)
    os.kill(process_id, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    require_condition(all(script.wait(30) != 0 for script in scripts), "a script has succeeded")
    require_condition(wait_until(lambda: not os.path.exists(f"/proc/{process_id}"), 30), "the primary still runs")
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)
    cluster.wait_committed()
    line_counts = {name: content.count(b"\n") for name, content in cluster.read_tree(1, "reports").items()}
    print(f"line counts in office1: {line_counts}\nconflicts: {[conflict['copy_path'] for conflict in cluster.list_conflicts()]}")
    return [f"{name} has {line_counts[name]} lines of a failed save, expected {PREVIOUS_LINE_COUNT}" for name in names if line_counts[name] != PREVIOUS_LINE_COUNT]


run_scenario(check_reports)
