"""In a short outage Alice saves an outdated shapefile over Bob's version, and Carol then edits it. Bob's version ends in three copies, each mixed with Carol's members.

With --control Carol does not save.
"""

import os
import re
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program

MEMBER_NAMES = ("roads.shp", "roads.dbf", "roads.shx")


def load_set(paths):
    for path in paths:
        read_file(path)


def save_set(paths, author):
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT, 0o666) for path in paths]
    for descriptor in descriptors:
        os.write(descriptor, author.ljust(8) + os.urandom(400_000))
        os.fsync(descriptor)
    for descriptor in descriptors:
        os.close(descriptor)


def check_copies(cluster):
    os.mkdir(cluster.get_path(0, "site"))
    os.chmod(cluster.get_path(0, "site"), 0o777)
    paths = [cluster.get_path(0, f"site/{name}") for name in MEMBER_NAMES]
    alice, bob, carol = Program(ALICE_UID), Program(BOB_UID), Program(CAROL_UID)
    alice.call(save_set, paths, b"first")
    bob.call(load_set, paths)
    bob.call(save_set, paths, b"bob")
    cluster.wait_committed()
    cluster.cut_link(0)
    alice.call(save_set, paths, b"alice")
    time.sleep(1.5)
    if not IS_CONTROL:
        carol.call(load_set, paths)
        carol.call(save_set, paths, b"carol")
    time.sleep(1)
    cluster.heal_link(0)
    cluster.wait_committed()
    authors_by_suffix = {}
    for name, content in sorted(cluster.read_tree(1, "site").items()):
        authors_by_suffix.setdefault(re.sub(r"^roads|\.\w+$", "", name), []).append(content[:8].decode().strip())
    print(authors_by_suffix)
    violations = [f"the set 'roads{suffix}' has members of {authors}" for suffix, authors in authors_by_suffix.items() if len(set(authors)) > 1]
    return violations + ["no set has Bob's version"] * (["bob"] * 3 not in authors_by_suffix.values())


run_scenario(check_copies)
