"""Alice has a shapefile open. Bob replaces one member, so her next save goes to a copy. That copy must have all three members.

It lacks a member whose loaded version was not yet committed. With --control each step is committed before the next.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_shell

SUFFIXES = ("shp", "shx", "dbf")


def save_member(descriptor, content):
    os.pwrite(descriptor, content, 0)
    os.fsync(descriptor)


def replace_member(path, content):
    write_file(temporary_path := f"{os.path.dirname(path)}/save1234.tmp", content)
    os.rename(temporary_path, path)


def check_copies(cluster):
    end_step = cluster.wait_committed if IS_CONTROL else lambda: None
    names = [f"{style}{index}" for style in ("own_save", "all_replaced", "backup") for index in range(3)]
    for name in names:
        run_shell(f"umask 0; mkdir {name}; for suffix in shp shx dbf; do printf base > {name}/roads.$suffix; done", cluster.get_path(0))
    cluster.wait_committed()
    for name in names:
        alice, bob, stem = Program(ALICE_UID), Program(BOB_UID), cluster.get_path(0, f"{name}/roads")
        if name.startswith("backup"):
            bob.call(replace_member, f"{stem}.shp", b"bob 1")
        descriptors = {suffix: alice.call(os.open, f"{stem}.{suffix}", os.O_RDWR) for suffix in SUFFIXES}
        for descriptor in descriptors.values():
            alice.call(os.read, descriptor, 100)
        if not name.startswith("backup"):
            alice.call(save_member, descriptors["dbf"], b"alice 1")
        end_step()
        if name.startswith("backup"):
            bob.call(os.rename, f"{stem}.shp", f"{stem}.shp.bak")
            bob.call(write_file, f"{stem}.shp", b"bob 2")
        else:
            for suffix in SUFFIXES if name.startswith("all_replaced") else ["shp"]:
                bob.call(replace_member, f"{stem}.{suffix}", b"bob 2")
        end_step()
        alice.call(save_member, descriptors["shx"], b"alice 2")
        alice.exit()
        bob.exit()
    cluster.wait_committed()
    time.sleep(30)
    violations = []
    for name in names:
        copied = {path: content for path, content in cluster.read_tree(1, name).items() if "conflict" in path}
        if len(copied) % 3:
            violations.append(f"{name}: the copy is {copied}")
            print(name, format_result(cluster.run_in_office(1, "conflicts", "resolve", f"/{name}/{min(copied)}", "--keep", "copy", check=False)))
            print("   ", cluster.read_tree(1, name))
    return violations


run_scenario(check_copies)
