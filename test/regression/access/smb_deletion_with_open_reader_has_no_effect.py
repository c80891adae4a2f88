"""Bob's deletion is accepted and the name stays, if only an ACL allows it and Alice's read handle is the last to close.

The directory's mode denies the deletion, and Samba repeats it as root only at the close of the handle that has requested it.
Alice may delete the name too, so the outcome does not depend on whose rights the mount checks. With --control her handle closes first.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_ALL, ACCESS_DELETE, ACCESS_READ, EVERYONE_SID

INHERIT_FLAGS = 3


def check_deletions(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []
    for kind in ("file", "directory"):
        alice.make_directory(kind)
        alice.set_dacl(kind, [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
        path = f"{kind}/plan"
        alice.write_file(path, b"plan") if kind == "file" else alice.make_directory(path)
        (cluster.get_mount(0) / kind).chmod(0o755)
        reader = alice.open_file(path, ACCESS_READ)
        if IS_CONTROL:
            reader.close()
        status = deleter = capture_status(bob.open_file, path, ACCESS_DELETE)
        if not isinstance(deleter, str):
            status = capture_status(deleter.set_delete_on_close)
            capture_status(deleter.close)  # Clients ignore the status of a close.
        if not IS_CONTROL:
            capture_status(reader.close)
        if (status, names := list(alice.list_directory(kind))) not in ((None, []), ("ACCESS_DENIED", ["plan"])):
            violations.append(f"{kind}: the deletion returns {status}, and the names are {names}")
    return violations


run_scenario(check_deletions, "--smb")
