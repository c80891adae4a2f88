"""Alice's save of a partly replaced shapefile goes to a copy. Bob's chmod and setxattr of a member's path, just after it, must reach the original.

With --control he waits for 0.3 s.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell


def check_attributes(cluster):
    violations = []
    for name in map(str, range(5)):
        run_shell(f"umask 0; mkdir {name}; cd {name}; for suffix in shp shx dbf; do echo base > roads.$suffix; done; chown {BOB_UID} *", cluster.get_path(0))
        alice, bob, stem = Program(ALICE_UID), Program(BOB_UID), cluster.get_path(0, f"{name}/roads")
        descriptors = [alice.call(os.open, f"{stem}.{suffix}", os.O_RDWR) for suffix in ("shp", "shx", "dbf")]
        run_shell("echo bob > save1234.tmp; mv save1234.tmp roads.dbf", cluster.get_path(0, name), BOB_UID)
        cluster.wait_committed()
        time.sleep(0.3)
        bob.call(os.stat, f"{stem}.shp")
        alice.call(os.write, descriptors[0], b"alice")
        alice.call(os.fsync, descriptors[0])
        time.sleep(0.3 * IS_CONTROL)
        bob.call(os.chmod, f"{stem}.shp", 0o600)
        bob.call(os.setxattr, f"{stem}.shp", "user.note", b"bob")
        alice.exit()
        bob.exit()
        cluster.wait_committed()
        time.sleep(0.5)
        path = cluster.get_path(1, f"{name}/roads.shp")
        if (attributes := (oct(os.stat(path).st_mode & 0o777), os.listxattr(path))) != ("0o600", ["user.note"]):
            violations.append(f"{name}: both calls succeeded, and roads.shp has {attributes}")
    return violations


run_scenario(check_attributes)
