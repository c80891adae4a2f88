"""An outdated editor rereads a document whose versions share no bytes, as compressed ones do, and saves its old buffer.
Those are the calls of a reload, so the colleague's edit may become a listed copy. It must be readable there.

With --control there is no reread, and the copy must be visible.
"""

import random

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS


def check_copy(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    base_content, bob_content, alice_content = (random.Random(seed).randbytes(20_000) for seed in range(3))
    alice.write_file("loads.xlsx", base_content)
    cluster.wait_committed()
    alice.read_file("loads.xlsx")
    with bob.open_file("loads.xlsx") as file:
        file.read_all()
        file.write(bob_content)
    cluster.wait_committed()
    if not IS_CONTROL:
        alice.read_file("loads.xlsx")
    alice.write_file("loads.xlsx", alice_content)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    copies = [*tree.values(), *(() if IS_CONTROL else cluster.read_hidden_copies(1).values())]
    checks = {"the head is not Alice's save": tree["loads.xlsx"] == alice_content, "no conflict copy has Bob's version": bob_content in copies}
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_copy, *SMB_FLAGS)
