"""A conflict copy stays closed to Bob if its original moves into a private directory and a public file takes the name at once.

The same holds if the new name is that of a backup, if the original is then restricted there, and if it is deleted there.
With --control nothing is private, and Bob must read each copy.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user, try_call_as

CHANGES = {
    "moved": "mv pay.txt work; echo public > pay.txt",
    "backup": "mv pay.txt work/pay.txt~; echo public > pay.txt",
    "restricted": "mv pay.txt pay.bak; echo public > pay.txt; sleep 2; chmod {mode} pay.bak",
    "deleted": "mv pay.txt work; echo public > pay.txt; sleep 2; rm -r work",
    "successor": "rm pay.txt; (umask 0; echo other > new; chmod {mode} new; mv new pay.txt)",
}


def check_copies(cluster):
    violations = []
    for case, script in CHANGES.items():
        run_shell(f"umask 0; mkdir {case}; echo secret > {case}/pay.txt", cluster.get_mount(0), ALICE_UID)
        cluster.wait_committed()
        with switch_user(CAROL_UID):
            descriptor = os.open(path := cluster.get_path(0, f"{case}/pay.txt"), os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", path)
        os.write(descriptor, b"more\n")
        os.close(descriptor)
        cluster.wait_committed()
        copies = list(cluster.get_mount(1).glob(f"{case}/pay (conflict*"))
        require_condition(len(copies) == 1, f"{case} has the copies {copies}, expected 1")
        run_shell(f"mkdir -m {{mode}} work; {script}".format(mode=755 if IS_CONTROL else 700), cluster.get_path(0, case), ALICE_UID)
        cluster.wait_committed()
        readers = [uid for uid in (ALICE_UID, BOB_UID) if try_call_as(uid, read_file, copies[0]) == b"secret\nmore\n"]
        if readers != ([ALICE_UID, BOB_UID] if IS_CONTROL else [ALICE_UID]):
            violations.append(f"{copies[0]} has the readers {readers}")
    return violations


run_scenario(check_copies, "--shards", "4")
