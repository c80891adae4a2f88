"""An outdated save that deletes a file and recreates it with O_APPEND must keep the colleague's version in a visible copy.

The creator holds the new file open, and another process makes the first write. With --control the creator makes it.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, run_shell

FIRST_WRITE = "echo header >&3" if IS_CONTROL else "sh -c 'echo header >> list.txt'"
OUTDATED_SAVE = f"rm list.txt; exec 3>> list.txt; {FIRST_WRITE}; seq 5000 5400 >&3"


def check_copy(cluster):
    os.mkdir(directory := cluster.get_path(0, "project"))
    os.chmod(directory, 0o777)
    run_shell("seq 1000 > list.txt; chmod 666 list.txt", directory)
    run_shell("cat list.txt", directory, ALICE_UID)
    cluster.wait_committed()
    run_shell("cat list.txt; echo edit by bob >> list.txt", cluster.get_path(1, "project"), BOB_UID)
    cluster.wait_committed()
    run_shell(OUTDATED_SAVE, directory, ALICE_UID)
    visible, listed = cluster.collect_kept_contents("project")
    print(f"visible files: {sorted(visible)}, listed copies with the edit: {sum(b'bob' in content for content in listed)}")
    return not any(b"bob" in content for content in visible.values())


run_scenario(check_copy)
