"""The audit log has a `conflict` event for each conflict copy that is written (docs/retention.md, Audit log).

A program that has not loaded a file overwrites it, which makes a listed copy. With --control the copy is visible.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import call_as


def check_audit_log(cluster):
    write_file(cluster.get_path(0 if IS_CONTROL else 1, "plan.txt"), b"base\n")
    cluster.wait_committed()
    call_as(0, edit_file, cluster.get_path(1, "plan.txt"), b"bob\n")
    cluster.wait_committed()
    write_file(cluster.get_path(0, "plan.txt"), b"base\nalice\n")
    cluster.wait_committed()
    time.sleep(2)
    conflicts, audit_log = cluster.list_conflicts(), (cluster.get_data_directory("hub0") / "audit.jsonl").read_text()
    conflicts = [conflict for conflict in conflicts if conflict["listed"] != IS_CONTROL]
    require_condition(conflicts, "there is no conflict copy of the expected kind")
    return [f"no event names {conflict['copy_path']}" for conflict in conflicts if conflict["id"] not in audit_log and conflict["copy_path"] not in audit_log]


run_scenario(check_audit_log)
