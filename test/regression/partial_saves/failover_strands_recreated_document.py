"""A shell script removes a document and writes it again. The primary dies during the write.

40 s later both offices must agree on the document. With --control one process makes both steps.
"""

import os
import subprocess
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import run_shell

REMOVALS = {"deletion": ("rm plan.txt", "os.unlink('plan.txt')"), "backup": ("mv plan.txt plan.bak", "os.rename('plan.txt', 'plan.bak')")}


def start_save(directory, command, statement):
    if IS_CONTROL:
        return subprocess.Popen(["python3", "-c", f"import os, time; {statement}; (file := open('plan.txt', 'wb', 0)).write(b'half'); time.sleep(30)"], cwd=directory)
    return subprocess.Popen(["sh", "-c", f"{command}; exec > plan.txt; echo half; exec sleep 30"], cwd=directory)


def check_agreement(cluster):
    for name in REMOVALS:
        run_shell(f"mkdir {name}; echo old > {name}/plan.txt", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(3)
    processes = [start_save(cluster.get_path(0, name), *removal) for name, removal in REMOVALS.items()]
    time.sleep(2)
    cluster.fail_over_and_connect(0)
    for process in processes:
        process.kill()
    time.sleep(40)
    violations = []
    for name in REMOVALS:
        paths = [cluster.get_path(office, f"{name}/plan.txt") for office in (0, 1)]
        contents = [capture_error(read_file, path) for path in paths]
        print(name, contents, cluster.read_tree(0, name), cluster.read_tree(1, name))
        if contents[0] != contents[1]:
            violations.append(f"{name}: the offices read {contents}; stale={capture_error(os.getxattr, paths[1], 'user.leasefs.stale')}")
    return violations


run_scenario(check_agreement)
