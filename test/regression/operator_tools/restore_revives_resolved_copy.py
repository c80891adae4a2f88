"""A conflict copy that has been removed while its original stayed must not be restored (docs/cli.md, Restore).

Afterwards the original is saved slowly, or leaves the directory and returns. With --control it is saved in place.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import run_shell

CHANGES = {
    "slow_save": "mv pay.txt pay.old; sleep 4; echo new > pay.txt; rm pay.old",
    "returned": "mkdir work; mv pay.txt work; sleep 3; mv work/pay.txt .",
}


def check_restore(cluster):
    violations = []
    for case, script in CHANGES.items():
        directory = cluster.get_mount(0) / case
        run_shell(f"mkdir {case}; echo first > {case}/pay.txt", directory.parent)
        cluster.wait_committed()
        descriptor = os.open(directory / "pay.txt", os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", directory / "pay.txt")
        os.write(descriptor, b"more\n")
        os.close(descriptor)
        cluster.wait_committed()
        instant = mark_time()
        run_shell("rm pay\\ *; sleep 2; " + ("echo new >> pay.txt" if IS_CONTROL else script), directory)
        cluster.wait_committed()
        cluster.run_in_office(0, "restore", f"/{case}", "--at", instant.isoformat())
        violations += [f"restore has brought back {case}/{path.name}" for path in directory.glob("pay (*")]
    return violations


run_scenario(check_restore)
