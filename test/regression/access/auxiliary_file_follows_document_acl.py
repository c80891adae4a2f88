"""Bob may read a backup, a swap file or a journal exactly while its document's ACL admits him, and may always delete it.

With --control that ACL always admits him.
"""

from harness.checks import IS_CONTROL, capture_status, wait_until
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time, read_file
from harness.processes import try_call_as
from harness.smb import ALICE_SID, BOB_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL

BOB_UID, SMB_GROUP_SID = 61002, "S-1-22-2-61000"
NAMES = ("fees~", ".fees.swp", ".fees.un~", "fees-journal")


def check_files(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    for name in ("fees", *NAMES):
        alice.write_file(name, b"secret")
    cluster.wait_committed()
    snapshot = format_snapshot(mark_time())

    def set_readers(sids, is_admitted):
        alice.set_dacl("fees", [(0, 0, ACCESS_ALL, sid) for sid in sids])
        cluster.wait_committed()
        wait_until(lambda: (capture_status(bob.read_file, "fees") == b"secret") == is_admitted, 5)
        for name in NAMES:
            results = [capture_status(bob.read_file, name)]
            if SMB_GROUP_SID not in sids:  # the local process is not in that group
                results += [try_call_as(BOB_UID, read_file, cluster.get_path(1, path)) for path in (name, f".snapshots/{snapshot}/{name}")]
            if any((result == b"secret") != is_admitted for result in results) or capture_status(alice.read_file, name) != b"secret":
                violations.append(f"with the readers {sids}, bob gets {results} from {name}")

    restricted = [ALICE_SID, BOB_SID] if IS_CONTROL else [ALICE_SID]
    for sids in (restricted, [SMB_GROUP_SID], [ALICE_SID, BOB_SID], restricted):
        set_readers(sids, sids != [ALICE_SID])
    if not IS_CONTROL and capture_status(bob.rename_file, NAMES[0], "mine") is None:
        return [*violations, f"bob renames {NAMES[0]}"]
    for name in NAMES:
        bob.delete_file(name)
    if remaining := set(bob.list_directory("")) & set(NAMES):
        violations.append(f"bob cannot delete {remaining}")
    return violations


run_scenario(check_files, *SMB_FLAGS)
