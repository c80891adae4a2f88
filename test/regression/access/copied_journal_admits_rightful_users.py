"""The copy of a backup admits the readers of its document. The journal of a copied database follows the ACL of that copy.

With --control the ACL of fees always admits Bob.
"""

import os

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import switch_user
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL

ALICE_UID = 61001


def check_copies(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob"), []

    def create_copy(name):
        former_names = set(alice.list_directory(""))
        with switch_user(ALICE_UID):
            descriptor = os.open(cluster.get_path(0, name), os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", cluster.get_path(0, name))
        os.write(descriptor, b"more")
        os.close(descriptor)
        cluster.wait_committed()
        new_names = set(alice.list_directory("")) - former_names
        require_condition(len(new_names) == 1, f"expected one copy of {name}, got {new_names}")
        return new_names.pop()

    def set_readers(name, admits_bob):
        alice.set_dacl(name, [(0, 0, ACCESS_ALL, sid) for sid in [ALICE_SID] + [BOB_SID] * admits_bob])
        cluster.wait_committed()

    for name in ("fees", "fees~"):
        alice.write_file(name, b"secret")
    cluster.wait_committed()
    database_copy, backup_copy = create_copy("fees"), create_copy("fees~")
    journal = f"{database_copy}-wal"
    alice.write_file(journal, b"secret")
    for is_original_shared, is_copy_shared in ((True, False), (IS_CONTROL, True), (True, True)):
        set_readers("fees", is_original_shared)
        set_readers(database_copy, is_copy_shared)
        for name, is_admitted in ((backup_copy, is_original_shared), (journal, is_copy_shared)):
            results = [capture_status(user.read_file, name) for user in (alice, bob)]
            if [isinstance(result, bytes) for result in results] != [True, is_admitted]:
                violations.append(f"alice and bob get {results} from {name}, expected access for bob: {is_admitted}")
    return violations


run_scenario(check_copies, "--smb")
