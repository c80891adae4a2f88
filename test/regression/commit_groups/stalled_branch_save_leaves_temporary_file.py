"""Alice has lost the lease of her open document. Her save stalls until the link is back and its temporary file is published.

She then renames that file onto the document, so its name must be gone. With --control the rename precedes the link's return.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def check_names(cluster):
    os.chmod(cluster.get_path(0), 0o777)
    alice, document, temporary = Program(ALICE_UID), cluster.get_path(0, "plan.dwg"), cluster.get_path(0, "sav1002.tmp")
    alice.call(write_file, document, b"original")
    cluster.wait_committed()
    descriptor = alice.call(os.open, document, os.O_RDWR)
    cluster.cut_link(0)
    cluster.wait_for_regrant()
    call_as(BOB_UID, write_file, cluster.get_path(1, "plan.dwg"), b"bob")
    alice.call(write_file, temporary, b"alice")
    if not IS_CONTROL:
        cluster.heal_link(0)
        cluster.wait_for_status(0, "connected", True)
        time.sleep(5)
    alice.call(os.rename, temporary, document)
    alice.call(os.close, descriptor)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    time.sleep(2)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    return [] if sorted(tree.values()) == [b"alice", b"bob"] and "sav1002.tmp" not in tree else [f"office1 has {tree}"]


run_scenario(check_names, "--lease-term", "10s")
