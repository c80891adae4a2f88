"""In an office that a share excludes, `browse`, `activity` and `locks` show the names in the share's directory to an ordinary user,
`revert` deletes and replaces its files, and its owner changes the directory's mode.

With --control the commands name a subdirectory of the share, which is refused.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guards import add_share, run_and_print
from harness.processes import ALICE_UID, BOB_UID, Program, try_call_as
from harness.reverts import mark_start_time, run_and_commit


def check_commands(cluster):
    directory = "hr/staff" if IS_CONTROL else "hr"
    run_and_commit(cluster, ALICE_UID, f"mkdir -p {directory}; echo first > {directory}/pay.txt")
    add_share(cluster, "hr", "HR", "--offices", "office0")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, ALICE_UID, f"echo second > {directory}/pay.txt; echo new > {directory}/dismissal-of-bob.txt")
    editor = Program(ALICE_UID)
    descriptor = editor.call(os.open, cluster.get_path(0, f"{directory}/dismissal-of-bob.txt"), os.O_RDWR)
    cluster.wait_committed()
    violations = [
        f"`{' '.join(arguments)}` shows Bob a name in the share"
        for arguments in (("browse", f"/{directory}"), ("activity", "/"), ("locks", "/", "--all"))
        if "dismissal" in run_and_print(cluster, 1, *arguments, uid=BOB_UID).stdout
    ]
    editor.call(os.close, descriptor)
    expected_tree = cluster.read_tree(0)
    run_and_print(cluster, 1, "revert", "/", "--user", ALICE_UID, "--since", start_time)
    cluster.wait_committed()
    if (tree := cluster.read_tree(0)) != expected_tree:
        violations.append(f"a revert in office1 has changed the share's files to {tree}")
    if try_call_as(ALICE_UID, os.chmod, cluster.get_path(1, directory), 0o700) is None:
        violations.append(f"a chmod of {directory} in office1 has succeeded")
    return violations


run_scenario(check_commands)
