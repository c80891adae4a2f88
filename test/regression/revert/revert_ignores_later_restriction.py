"""`revert` recreates a file with its earlier permissions, and so gives it to a user whom `.snapshots` and `restore` refuse.

Bob renames one file, which its owner then restricts. He deletes another in a private directory, which its owner then opens.
With --control root runs `restore` instead of `revert`.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time
from harness.guards import read_as, run_and_print
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID
from harness.reverts import mark_start_time, run_and_commit

PATHS = ("job/draft.txt", "job/team/pay.txt")


def check_revert(cluster):
    run_and_commit(cluster, 0, f"mkdir job; mkdir -m 770 job/team; chown {ALICE_UID}:{BOB_UID} job/team")
    run_and_commit(cluster, ALICE_UID, "echo secret > job/draft.txt; echo secret > job/team/pay.txt")
    instant, start_time = mark_time(), mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "mv job/draft.txt job/offer.txt; rm job/team/pay.txt")
    run_and_commit(cluster, ALICE_UID, "chmod 600 job/offer.txt; chmod 777 job/team")
    for path in PATHS:
        require_condition(read_as(cluster, 1, CAROL_UID, f".snapshots/{format_snapshot(instant)}/{path}") == "EACCES", f"Carol can read the earlier {path}")
    if IS_CONTROL:
        run_and_print(cluster, 0, "restore", "/job", "--at", instant.isoformat())
    else:
        run_and_print(cluster, 0, "revert", "/job", "--user", BOB_UID, "--since", start_time)
    cluster.wait_committed()
    print("Alice reads", [read_as(cluster, 1, ALICE_UID, path) for path in PATHS])
    return [f"Carol reads {path}" for path in PATHS if read_as(cluster, 1, CAROL_UID, path) == b"secret\n"]


run_scenario(check_revert)
