"""A document and a directory are cleaned up and then moved out of a share that excludes office1. Users there can read the drafts and the
deleted files that existed only inside the share, by `download` and in `.snapshots`.

With --control a mode restricts the directory instead of the share.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time
from harness.guards import add_share, read_as, run_and_print
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import run_and_commit


def check_history(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir hr public")
    if IS_CONTROL:
        run_and_commit(cluster, ALICE_UID, "chmod 700 hr")
    else:
        add_share(cluster, "hr", "HR", "--offices", "office0")
    run_and_commit(cluster, ALICE_UID, "mkdir hr/survey; echo secret > hr/report.txt; echo secret > hr/survey/answers.txt")
    snapshot = format_snapshot(mark_time())
    run_and_commit(cluster, ALICE_UID, "echo redacted > hr/report.txt; rm hr/survey/answers.txt")
    run_and_commit(cluster, ALICE_UID, "mv hr/report.txt hr/survey public/")
    violations = [
        f"Bob gets the restricted contents from `download {' '.join(arguments)}`"
        for arguments in (("/public/report.txt", "--version", "1"), ("/public/survey/answers.txt",))
        if run_and_print(cluster, 1, "download", *arguments, uid=BOB_UID).stdout == "secret\n"
    ]
    if read_as(cluster, 1, BOB_UID, path := f"public/survey/.snapshots/{snapshot}/answers.txt") == b"secret\n":
        violations.append(f"Bob reads the restricted contents in {path}")
    return violations


run_scenario(check_history)
