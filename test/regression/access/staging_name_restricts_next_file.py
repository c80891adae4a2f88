"""Alice renames a private export.pdf onto pay.pdf. Her next export.pdf, which she has not restricted, is private too.

It then restricts the public document that it replaces. With --control the second export has another name.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL, EVERYONE_SID


def check_exports(cluster):
    alice, bob, violations = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, EVERYONE_SID)])
    for name in ("pay", "menu", "rota", "export"):
        alice.write_file(f"site/{name}.pdf", name.encode())
    alice.set_dacl("site/export.pdf", [(0, 0, ACCESS_ALL, ALICE_SID)])
    cluster.wait_committed()
    alice.rename_file("site/export.pdf", "site/pay.pdf", True)
    for path in ("site/menu.pdf", "site/rota.pdf"):
        time.sleep(12)
        alice.write_file(source := "site/other.pdf" if IS_CONTROL else "site/export.pdf", b"public")
        cluster.wait_committed()
        alice.rename_file(source, path, True)
        cluster.wait_committed()
        if not isinstance(result := capture_status(bob.read_file, path), bytes):
            violations.append(f"Bob's read of {path} returns {result}")
    return violations


run_scenario(check_exports, "--smb")
