"""A failover interrupts the save of a shapefile: roads.shp is closed, and roads.dbf is being written. Another office must keep the
previous set until the user has repeated the save, which then takes effect whole.

With --control both members are closed before the failover.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario

MEMBERS = ("roads.shp", "roads.dbf")


def read_members(cluster):
    tree = cluster.read_tree(1)
    return [tree.get(name) for name in MEMBERS]


def check_save(cluster):
    alice = cluster.connect_user(0, "alice")
    for name in MEMBERS:
        alice.write_file(name, b"old")
    cluster.wait_committed()
    time.sleep(2)
    alice.write_file("roads.shp", b"new")
    table = alice.open_file("roads.dbf")
    table.write(b"new")
    if IS_CONTROL:
        table.close()
    cluster.fail_over_and_connect(0)
    time.sleep(15)
    if IS_CONTROL:
        cluster.wait_committed()
    after_failure = read_members(cluster)
    alice = cluster.connect_user(0, "alice")
    for name in MEMBERS:
        alice.write_file(name, b"repeated")
    cluster.wait_committed()
    after_repetition = read_members(cluster)
    checks = {
        f"office1 has {after_failure} after the failover": after_failure == [b"new" if IS_CONTROL else b"old"] * 2,
        f"office1 has {after_repetition} after the repetition": after_repetition == [b"repeated"] * 2,
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_save, "--smb")
