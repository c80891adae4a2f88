"""A deletion that an ACL allows and the parent's mode denies, when the same connection's second handle is the last to close.

One stock Samba on a local disk accepts it and keeps the name (docs/smb.md). leasefs must delete the name, or return
the same statuses and names as that server. With --control the second handle closes first, and both servers must delete the name.
"""

import collections
import itertools

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.plainsamba import start_plain_samba
from harness.smb2client import ACCESS_ALL, ACCESS_DELETE, ACCESS_READ, EVERYONE_SID

INHERIT_FLAGS = 3
ACL_OPTIONS = "vfs objects = acl_xattr\nacl_xattr:ignore system acls = yes"
# The kind of the name, the rights of the second handle, and whether it is opened after the deleting one.
CASES = list(itertools.product(("file", "directory"), (ACCESS_READ, ACCESS_READ | ACCESS_DELETE), (False, True)))
Outcome = collections.namedtuple("Outcome", "status close_statuses names")


def delete_beside_handle(session, root, kind, rights, is_later):
    session.make_directory(directory := f"{kind}_{rights:x}_{is_later}")
    path = f"{directory}/plan"
    if kind == "file":  # It has no ACL of its own.
        (root / path).write_bytes(b"plan")
    session.set_dacl(directory, [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
    if kind == "directory":
        session.make_directory(path)
    (root / directory).chmod(0o555)
    if is_later:
        deleter, second = session.open_file(path, ACCESS_DELETE), session.open_file(path, rights)
    else:
        second, deleter = session.open_file(path, rights), session.open_file(path, ACCESS_DELETE)
    status = capture_status(deleter.set_delete_on_close)
    close_statuses = [capture_status(handle.close) for handle in ((second, deleter) if IS_CONTROL else (deleter, second))]
    return Outcome(status, close_statuses, list(session.list_directory(directory)))


def compare_deletions(cluster):
    violations, bob = [], cluster.connect_user(0, "bob")
    with start_plain_samba("nobody", ACL_OPTIONS) as (share, connect):
        nobody = connect()
        for case in CASES:
            plain, actual = delete_beside_handle(nobody, share, *case), delete_beside_handle(bob, cluster.get_mount(0), *case)
            print(f"{case}: plain Samba {plain}, leasefs {actual}")
            if (plain.status, plain.names) != (expected := (None, [] if IS_CONTROL else ["plan"])):
                violations.append(f"{case}: plain Samba gives {plain}, expected {expected}")
            if actual != plain and (actual.status, actual.names) != (None, []):
                violations.append(f"{case}: leasefs gives {actual}, and plain Samba {plain}")
    return violations


run_scenario(compare_deletions, "--smb")
