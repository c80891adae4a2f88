"""Bob lifts the document's ACL from the conflict copy of its backup or journal by creating a file with the copy's name less its suffix.

With --control he creates no file.
"""

import os

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import switch_user
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL

ALICE_UID, NAMES = 61001, ("fees.db~", "fees.db-wal")


def check_copies(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    for name in ("fees.db", *NAMES):
        alice.write_file(name, b"secret")
    cluster.wait_committed()
    for name in NAMES:
        with switch_user(ALICE_UID):
            descriptor = os.open(cluster.get_path(0, name), os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", cluster.get_path(0, name))
        os.write(descriptor, b"more")
        os.close(descriptor)
    cluster.wait_committed()
    alice.set_dacl("fees.db", [(0, 0, ACCESS_ALL, ALICE_SID)])
    cluster.wait_committed()
    for name in () if IS_CONTROL else list(bob.list_directory("")):
        if "conflict" in name and name.endswith(("~", "-wal")):
            print(name, capture_status(bob.write_file, name.removesuffix("~").removesuffix("-wal"), b""))
    results = {name: capture_status(bob.read_file, name) for name in bob.list_directory("")}
    require_condition(results["fees.db"] == "ACCESS_DENIED", "bob can read fees")
    return [f"bob reads {result} from {name}" for name, result in results.items() if isinstance(result, bytes) and result]


run_scenario(check_copies, "--smb")
