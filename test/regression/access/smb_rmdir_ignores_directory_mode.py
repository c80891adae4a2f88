"""bob's deletion of an empty directory is accepted although its parent's mode denies it, and the directory stays.

Only the close fails, and clients ignore that error. With --control he deletes a file, which is refused.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb2client import ACCESS_ALL, ACCESS_DELETE, EVERYONE_SID


def check_deletion(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    for site in ("with_acl", "without_acl"):
        if site == "with_acl":
            alice.make_directory(site)
            alice.set_dacl(site, [(0, 3, ACCESS_ALL, EVERYONE_SID)])
        path = f"{site}/issued/old"
        run_shell(f"mkdir -p {site}/issued; {'touch' if IS_CONTROL else 'mkdir'} {path}; chmod 777 {path}", cluster.get_mount(0), 61001)
        cluster.wait_committed()
        if isinstance(file := capture_status(bob.open_file, path, ACCESS_DELETE), str):
            continue
        status, close_status = capture_status(file.set_delete_on_close), capture_status(file.close)
        if status is None and bob.list_directory(f"{site}/issued"):
            violations.append(f"the deletion of {path} is accepted, its close returns {close_status}, and it stays")
    return violations


run_scenario(check_deletion, "--smb")
