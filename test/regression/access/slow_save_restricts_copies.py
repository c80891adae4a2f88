"""A save through a private directory makes the conflict copy and the backup of a public document mode 0600 for good.

The document is in its directory before and after the save. With --control the save's directory is public.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, run_shell, try_call_as

SAVES = {
    "exchange": "echo new > work/new; mv plan.txt work/old; sleep 4; mv work/new plan.txt; rm -r work",
    "emacs": "mv plan.txt 'work/!site!plan.txt~'; echo new > plan.txt",
}


def check_copies(cluster):
    root, violations = cluster.get_mount(0), []
    for case, script in SAVES.items():
        run_shell(f"mkdir {case}; echo public > {case}/plan.txt", root, ALICE_UID)
        cluster.wait_committed()
        descriptor = os.open(root / case / "plan.txt", os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", root / case / "plan.txt", check=True)
        os.write(descriptor, b"more\n")
        os.close(descriptor)
        cluster.wait_committed()
        run_shell("sed -i.bak s/$/s/ plan.txt", root / case, ALICE_UID)
        cluster.wait_committed()
        run_shell(f"mkdir -m {755 if IS_CONTROL else 700} work; {script}", root / case, ALICE_UID)
        cluster.wait_committed()
        paths = list(cluster.get_mount(1).glob(f"{case}/plan*"))
        require_condition(len(paths) == 3, f"{case} has {paths}, expected the document, a copy and a backup")
        violations += [f"Bob's read of {path} gives {result}" for path in paths if not isinstance(result := try_call_as(BOB_UID, read_file, path), bytes)]
    return violations


run_scenario(check_copies, "--shards", "4")
