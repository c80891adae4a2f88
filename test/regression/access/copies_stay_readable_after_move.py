"""A visible conflict copy must not stay readable once its document is in a private directory.

A backup is an ordinary file, and stays readable. With --control that directory is public, and Bob must read both.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, run_shell, try_call_as

MOVES = {
    "moved": "mkdir -m {mode} work; mv pay.txt work",
    "restricted_later": "mkdir work; mv pay.txt work; sleep 2; chmod {mode} work",
    "parent_moved": "mkdir -m {mode} work; mkdir job; mv pay.txt job; sleep 2; mv job work",
}


def check_copies(cluster):
    root, violations = cluster.get_mount(0), []
    for case, script in MOVES.items():
        run_shell(f"mkdir {case}; echo secret > {case}/pay.txt", root, ALICE_UID)
        cluster.wait_committed()
        descriptor = os.open(root / case / "pay.txt", os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", root / case / "pay.txt", check=True)
        os.write(descriptor, b"more\n")
        os.close(descriptor)
        cluster.wait_committed()
        run_shell("sed -i.bak s/$/s/ pay.txt; " + script.format(mode=755 if IS_CONTROL else 700), root / case, ALICE_UID)
        cluster.wait_committed()
        paths = list(cluster.get_mount(1).glob(f"{case}/pay*"))
        require_condition(len(paths) == 2, f"{case} has {paths}, expected a copy and a backup")
        for path in paths:
            readers = [uid for uid in (ALICE_UID, BOB_UID) if isinstance(try_call_as(uid, read_file, path), bytes)]
            if readers != ([ALICE_UID, BOB_UID] if IS_CONTROL or path.suffix == ".bak" else [ALICE_UID]):
                violations.append(f"{path} has the readers {readers}")
    return violations


run_scenario(check_copies, "--shards", "4")
