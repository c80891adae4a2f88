"""The swap file, undo file and copied backup that an SMB client creates expose a document that an ACL restricts to alice.

With --control a local program creates them.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import call_as
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL, EVERYONE_SID

NAMES = (".fees.txt.swp", "#fees.txt#", ".fees.txt.un~", "fees.txt~")


def check_exposure(cluster):
    alice, bob, paths = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    for site in ("with_acl", "without_acl"):
        alice.make_directory(site)
        if site == "with_acl":
            alice.set_dacl(site, [(0, 3, ACCESS_ALL, EVERYONE_SID)])
        alice.write_file(f"{site}/fees.txt", b"secret")
        alice.set_dacl(f"{site}/fees.txt", [(0, 0, ACCESS_ALL, ALICE_SID)])
        paths += [f"{site}/{name}" for name in NAMES]
    for path in paths:
        if IS_CONTROL:
            call_as(61001, write_file, cluster.get_path(0, path), b"secret")
        else:
            alice.write_file(path, b"secret")
    time.sleep(4)
    cluster.wait_committed()
    return [f"bob reads {path}" for path in paths if capture_status(bob.read_file, path) == b"secret"]


run_scenario(check_exposure, "--smb")
