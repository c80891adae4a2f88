"""A quota refuses Alice's save of a shapefile's table halfway. Bob writes one byte to it and closes.

Her partial save must not become the current version. With --control Bob writes nothing.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno, require_condition
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program

SAVED = b"O" * 200_000


def check_table(cluster):
    os.umask(0)
    os.mkdir(cluster.get_path(0, "site"))
    for extension in ("shp", "shx", "dbf"):
        write_file(path := cluster.get_path(0, f"site/roads.{extension}"), SAVED)
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "site", "1MB")
    time.sleep(6)
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    refused_descriptor, other_descriptor = alice.call(os.open, path, os.O_RDWR), bob.call(os.open, path, os.O_RDWR)
    require_condition(any(capture_errno(alice.call, os.write, refused_descriptor, b"N" * 100_000) for _ in range(40)), "the quota has refused nothing")
    if not IS_CONTROL:
        bob.call(os.pwrite, other_descriptor, b"b", 3)
    print("closes:", capture_errno(bob.call, os.close, other_descriptor), capture_errno(alice.call, os.close, refused_descriptor))
    time.sleep(1)
    cluster.wait_committed()
    content = read_file(cluster.get_path(1, "site/roads.dbf"))
    return [f"office1 reads {content.count(b'N')} bytes of the refused save"] * (b"N" in content)


run_scenario(check_table, "--rtt", "10ms")
