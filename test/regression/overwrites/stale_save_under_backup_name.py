"""Alice loads a file, and Bob commits an edit. One of them renames it like a backup, and Alice saves her outdated buffer under that name.

Bob's edit must stay visible. With --control the new name is unrelated.
"""

import itertools
import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import contains_text, edit_file, read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as

NAMES = ["final.dwg"] if IS_CONTROL else ["plan.dwg.v2", "plan.dwg~", "plan.bak"]


def save_by_rename(path, content):
    write_file(temporary_path := os.path.dirname(path) + "/save.tmp", content)
    os.rename(temporary_path, path)


def check_saves(cluster):
    os.umask(0)
    alice = Program(ALICE_UID)
    cases = {f"{renamer}-{save.__name__}-{name}": (renamer, save, name)
             for renamer, save, name in itertools.product(("alice", "bob"), (write_file, save_by_rename), NAMES)}
    for directory in cases:
        os.mkdir(cluster.get_path(0, directory))
        call_as(BOB_UID, write_file, cluster.get_path(0, f"{directory}/plan.dwg"), b"base")
        alice.call(read_file, cluster.get_path(0, f"{directory}/plan.dwg"))
    cluster.wait_committed()
    for directory, (renamer, _, name) in cases.items():
        call_as(BOB_UID, edit_file, path := cluster.get_path(1, f"{directory}/plan.dwg"), b" bob")
        if renamer == "bob":
            call_as(BOB_UID, os.rename, path, cluster.get_path(1, f"{directory}/{name}"))
    cluster.wait_committed()
    time.sleep(2)
    for directory, (renamer, save, name) in cases.items():
        if renamer == "alice":
            alice.call(os.rename, cluster.get_path(0, f"{directory}/plan.dwg"), cluster.get_path(0, f"{directory}/{name}"))
        alice.call(save, cluster.get_path(0, f"{directory}/{name}"), b"base alice")
    cluster.wait_committed()
    return [f"{directory}: Bob's edit is not visible" for directory in cases if not contains_text(cluster.read_tree(1, directory), b"bob")]


run_scenario(check_saves)
