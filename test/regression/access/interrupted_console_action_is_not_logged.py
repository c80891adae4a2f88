"""A help-desk account restores a directory, and the filer dies before the end. Files have changed, and no log names the action or its account.

With --control the filer dies after the restore.
"""

import threading

from harness.checks import IS_CONTROL, capture_error, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.guards import Console, read_as
from harness.processes import ALICE_UID
from harness.reverts import run_and_commit

DIRECTORY_COUNT = 30


def check_log(cluster):
    def write_files(text):
        run_and_commit(cluster, ALICE_UID, f"for index in $(seq {DIRECTORY_COUNT}); do mkdir -p job/$index; echo {text} > job/$index/plan.txt; done", office=1)

    def count_restored(office):
        return sum(read_as(cluster, office, 0, f"job/{index}/plan.txt") == b"old\n" for index in range(1, DIRECTORY_COUNT + 1))

    def search_logs():
        return [line for node in cluster.get_status()["nodes"] for line in cluster.search_log(node["name"], "dana") if "restore" in line]

    write_files("old")
    instant = mark_time()
    write_files("new")
    console = Console(cluster, 0).log_in("dana", cluster.query_office(0, "account", "add", "dana", "--role", "help-desk")["password"])
    form = {"path": "job", "time": instant.isoformat()}
    threading.Thread(target=capture_error, args=(console.submit_form, "/history", form), daemon=True).start()
    if IS_CONTROL:
        require_condition(wait_until(lambda: count_restored(1) == DIRECTORY_COUNT, 90) and wait_until(search_logs, 10), "the restore has not ended")
    else:
        require_condition(wait_until(lambda: read_as(cluster, 1, 0, "job/1/plan.txt") == b"old\n", 60), "the restore has not begun")
    cluster.fail_over_and_connect(0)
    cluster.wait_committed()
    print(f"{count_restored(1)} of {DIRECTORY_COUNT} files are restored; log lines: {search_logs()}")
    return not search_logs()


run_scenario(check_log, "--rtt", "100ms")
