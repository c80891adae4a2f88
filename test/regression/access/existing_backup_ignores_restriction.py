"""A backup that still exists stays readable after `chmod 600` of its document.

With --control Alice restricts the backup too.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, run_shell, try_call_as


def check_backup(cluster):
    for script in ("echo secret > pay.txt", "sed -i.bak s/$/s/ pay.txt", "chmod 600 pay.txt*" if IS_CONTROL else "chmod 600 pay.txt"):
        run_shell(script, cluster.get_mount(0), ALICE_UID)
        cluster.wait_committed()
    return ["Bob reads pay.txt.bak"] if try_call_as(BOB_UID, read_file, cluster.get_path(1, "pay.txt.bak")) == b"secret\n" else []


run_scenario(check_backup)
