"""A directory's restore must bring back a conflict copy that has left the directory together with its original.

The copy's name sorts first, so `mv *` moves it first. With --control the original is moved first.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import run_shell


def check_restore(cluster):
    directory = cluster.get_mount(0) / "project"
    run_shell("mkdir project trash; echo first > project/pay.txt", directory.parent)
    cluster.wait_committed()
    descriptor = os.open(directory / "pay.txt", os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", directory / "pay.txt")
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    expected_names, instant = sorted(os.listdir(directory)), mark_time()
    require_condition(len(expected_names) == 2, "there is no conflict copy")
    run_shell("mv pay.txt ../trash; " * IS_CONTROL + 'for name in *; do mv "$name" ../trash; sleep 1; done', directory)
    cluster.wait_committed()
    run_shell("rm trash/*", directory.parent)
    cluster.wait_committed()
    print(cluster.run_in_office(0, "restore", "/project", "--at", instant.isoformat()).stdout)
    return [f"restore has omitted {name}" for name in expected_names if name not in os.listdir(directory)]


run_scenario(check_restore)
