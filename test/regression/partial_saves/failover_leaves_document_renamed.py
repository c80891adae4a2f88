"""A failover between the renames of a save leaves the backup and the temporary file, and other offices see both within 30 s.

With --control the program writes the temporary file first.
"""

import os
import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree, read_file, write_file
from harness.processes import Program, run_shell

PUBLICATION_SECONDS = 30 + 5  # with a margin for the commit


def check_interrupted_save(cluster):
    run_shell("echo plan > plan.dwg", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(2)
    program = Program(0)
    program.call(read_file, cluster.get_path(0, "plan.dwg"))
    calls = [(os.rename, cluster.get_path(0, "plan.dwg"), cluster.get_path(0, "plan.bak")), (write_file, cluster.get_path(0, "sav1.tmp"), b"new")]
    for call in reversed(calls) if IS_CONTROL else calls:
        program.call(*call)
    deadline = time.monotonic() + PUBLICATION_SECONDS
    time.sleep(4)
    cluster.restart_node(0, cluster.fail_over(0))
    expected = {"plan.bak": b"plan\n", "sav1.tmp": b"new"}
    is_published = wait_until(lambda: cluster.read_tree(1) == expected, max(deadline - time.monotonic(), 1), 0.5)
    print_tree("office1", cluster.read_tree(1))
    time.sleep(10)
    return not is_published or any(cluster.read_tree(office) != expected for office in (0, 1))


run_scenario(check_interrupted_save)
