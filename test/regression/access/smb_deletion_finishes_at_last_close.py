"""An SMB deletion that only an ACL allows takes effect, as its user's, when another handle is the last to close.

A deletion that its client has cancelled keeps the name. With --control the other handle closes first.
"""

import itertools

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_ALL, ACCESS_DELETE, ACCESS_READ, EVERYONE_SID

BOB_SMB_UID, INHERIT_FLAGS = 61002, 3
# The mode of the directory, and the kind of its names. A file has no ACL of its own.
DIRECTORIES = ((0o755, "directory"), (0o755, "file"), (0o1777, "directory"))
# The user and the rights of the other handle.
OTHER_HANDLES = (("alice", ACCESS_READ), ("alice", ACCESS_READ | ACCESS_DELETE), ("bob", ACCESS_READ))


def delete_beside_handle(session, path, other_handle, is_cancelled):
    if IS_CONTROL:
        other_handle.close()
    with session.open_file(path, ACCESS_DELETE) as deleter:
        deleter.set_delete_on_close()
        if is_cancelled:
            deleter.set_delete_on_close(False)
    if not IS_CONTROL:
        capture_status(other_handle.close)  # Clients ignore the status of a close.


def check_deletions(cluster):
    sessions, violations = {user: cluster.connect_user(0, user) for user in ("alice", "bob")}, []
    for (mode, kind), (user, rights) in itertools.product(DIRECTORIES, OTHER_HANDLES):
        sessions["alice"].make_directory(directory := f"{kind}_{mode:o}_{user}_{rights:x}")
        paths = [f"{directory}/{name}" for name in ("deleted", "cancelled", "closed")]
        for path in paths if kind == "file" else []:
            (cluster.get_mount(0) / path).write_bytes(b"plan")
        sessions["alice"].set_dacl(directory, [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
        for path in paths if kind == "directory" else []:
            sessions["alice"].make_directory(path)
        (cluster.get_mount(0) / directory).chmod(mode)
        sessions["bob"].delete_file(paths.pop())  # Without another handle, the close must succeed too.
        for path in paths:
            delete_beside_handle(sessions["bob"], path, sessions[user].open_file(path, rights), path.endswith("cancelled"))
        names, status = list(sessions["bob"].list_directory(directory)), capture_status(sessions["bob"].open_file, paths[0], ACCESS_READ)
        if (names, status) != (["cancelled"], "OBJECT_NAME_NOT_FOUND"):
            violations.append(f"{directory}: the names are {names}, and an open of the deleted one returns {status}")
    cluster.wait_committed()
    deletion = cluster.query_office(0, "history", f"/file_755_alice_{ACCESS_READ:x}/deleted")["versions"][0]
    if "bob" not in str(deletion) and str(BOB_SMB_UID) not in str(deletion):
        violations.append(f"the last version is {deletion}, expected a deletion by bob")
    return violations


run_scenario(check_deletions, "--smb")
