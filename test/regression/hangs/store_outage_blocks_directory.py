"""Paired offices keep saving while the object store is down (docs/guarantees.md), also beside a directory that somebody moves.

The kernel locks the parent during the move, which must therefore end. With --control the object store works.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree, write_file
from harness.processes import ALICE_UID, BOB_UID, Program

TIMEOUT_SECONDS = 70


def check_move(cluster):
    alice, bob, parent = Program(ALICE_UID), Program(BOB_UID), cluster.get_path(0, "jobs")
    alice.call(os.makedirs, f"{parent}/site")
    alice.call(write_file, f"{parent}/site/plan.dwg", b"old")
    cluster.wait_committed()
    detached_store = cluster.object_store.with_name("detached-objects")
    if not IS_CONTROL:
        cluster.object_store.rename(detached_store)
        cluster.object_store.touch()
    alice.start_call(os.rename, f"{parent}/site", f"{parent}/archive")
    time.sleep(2)
    bob.start_call(write_file, f"{parent}/notes.txt", b"notes")
    have_returned = wait_until(lambda: alice.connection.poll() and bob.connection.poll(), TIMEOUT_SECONDS)
    if not IS_CONTROL:
        cluster.object_store.unlink()
        detached_store.rename(cluster.object_store)
    if not have_returned:
        return [f"the move, or a save in its parent, has not returned after {TIMEOUT_SECONDS} s"]
    print("move:", capture_error(alice.finish_call))
    bob.finish_call()
    # A move that has failed with ETIMEDOUT may have taken effect, and its repetition then fails.
    print("repeated move:", capture_error(alice.call, os.rename, f"{parent}/site", f"{parent}/archive"))
    cluster.wait_committed()
    alice.call(write_file, f"{parent}/archive/plan.dwg", b"new")
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "jobs"))
    expected = {"notes.txt": b"notes", "archive/": None, "archive/plan.dwg": b"new"}
    return [] if tree == expected else [f"office1 does not have {expected}"]


run_scenario(check_move)
