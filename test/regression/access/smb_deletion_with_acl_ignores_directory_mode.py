"""bob's deletion of a file with an ACL is accepted although its directory's mode denies it, and the file stays.

Only the close fails, and clients ignore that error. With --control the file has no ACL, and the deletion is refused.
"""

import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb2client import ACCESS_ALL, ACCESS_DELETE, EVERYONE_SID


def check_deletion(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    alice.make_directory("site")
    if not IS_CONTROL:
        alice.set_dacl("site", [(0, 3, ACCESS_ALL, EVERYONE_SID)])
    run_shell("umask 022; mkdir issued; echo plan > issued/plan.dwg; chmod 666 issued/plan.dwg", cluster.get_path(0, "site"), 61001)
    cluster.wait_committed()
    time.sleep(0.5)
    file = capture_error(bob.open_file, "site/issued/plan.dwg", ACCESS_DELETE)
    if isinstance(file, str):
        print("open:", file)
        return False
    status, close_status, names = capture_error(file.set_delete_on_close), capture_error(file.close), list(bob.list_directory("site/issued"))
    print(f"deletion: {status or 'SUCCESS'}; close: {close_status or 'SUCCESS'}; names: {names}")
    return status is None and "plan.dwg" in names


run_scenario(check_deletion, "--smb")
