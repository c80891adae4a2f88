"""A conflict copy is restored unless it has been removed while its original stayed (docs/cli.md, Restore).

The original is renamed, and later `rm *` deletes it together with its unresolved copy. With --control it is not renamed.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import contains_text, edit_file, mark_time, print_tree, write_file
from harness.processes import call_as, format_result, run_shell


def check_restore(cluster):
    directory = cluster.get_mount(0) / "p"
    directory.mkdir()
    write_file(directory / "plan.txt", b"base\n")
    cluster.wait_committed()
    time.sleep(4)
    call_as(0, edit_file, cluster.get_path(1, "p/plan.txt"), b"bob\n")
    cluster.wait_committed()
    write_file(directory / "plan.txt", b"base\nalice\n")
    time.sleep(1)
    cluster.wait_committed()
    require_condition(contains_text(cluster.read_tree(0, "p"), b"bob"), "there is no visible conflict copy")
    instant = mark_time()
    if not IS_CONTROL:
        os.rename(directory / "plan.txt", directory / "final.txt")
    time.sleep(2)
    cluster.wait_committed()
    run_shell("rm *", directory)
    cluster.wait_committed()
    result = cluster.run_in_office(0, "restore", "/p", "--at", instant.isoformat(), check=False)
    print(format_result(result))
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "p"))
    if result.returncode == 0 and not contains_text(tree, b"bob"):
        return ["restore exits with 0 without the unresolved copy, which is the only file with Bob's edit"]
    return []


run_scenario(check_restore)
