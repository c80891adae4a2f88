"""An SMB client extends a saved document with two writes, as the incremental save of a PDF does. A quota refuses the second.

The document must keep its last version, and the close must not report a save. With --control both writes fit.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS

OLD_CONTENT, BLOCK = b"o" * 500_000, b"n" * 300_000


def check_document(cluster):
    os.umask(0)
    os.mkdir(cluster.get_path(0, "plans"))
    session = cluster.connect_user(0, "bob")
    session.write_file("plans/sheet.pdf", OLD_CONTENT)
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "plans", "2MB" if IS_CONTROL else "1MB")
    time.sleep(3)
    file = session.open_file("plans/sheet.pdf")
    file.read_all()
    print("writes:", [capture_error(file.write, BLOCK, len(OLD_CONTENT) + index * len(BLOCK)) for index in range(2)], "close:", capture_error(file.close))
    time.sleep(1)
    cluster.wait_committed()
    tree = cluster.read_tree(1, "plans")
    print({name: len(content) for name, content in tree.items()})
    return [] if tree["sheet.pdf"] in (OLD_CONTENT, OLD_CONTENT + BLOCK * 2) else ["half a save is the current version"]


run_scenario(check_document, *SMB_FLAGS, "--rtt", "10ms")
