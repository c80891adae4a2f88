"""The readers of a conflict copy and of a backup after their document has moved."""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, run_shell, try_call_as


def check_copies(cluster, moves):
    """moves has a shell script for each case, in which {mode} is the mode of the private directory."""
    root, violations = cluster.get_mount(0), []
    for case, script in moves.items():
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
