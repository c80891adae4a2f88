"""Bob and Alice both have a file mapped. Bob is blocked and then changes a page, which becomes the current version as Alice's save.

With --control only Bob has it mapped.
"""

import contextlib
import mmap
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.guards import SETTINGS_DELAY_SECONDS, read_as, run_and_print
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.reverts import run_and_commit

MAPPINGS = []


def map_file(path):
    with open(path, "r+b") as file:
        MAPPINGS.append(mmap.mmap(file.fileno(), 0))


def change_mapping(content):
    MAPPINGS[0][:len(content)] = content
    with contextlib.suppress(OSError):
        MAPPINGS[0].flush()


def check_block(cluster):
    run_and_commit(cluster, ALICE_UID, "echo original > model.bin")
    programs = [Program(uid) for uid in ([BOB_UID] if IS_CONTROL else [BOB_UID, ALICE_UID])]
    for program in programs:
        program.call(map_file, cluster.get_path(0, "model.bin"))
    run_and_print(cluster, 0, "user", "block", BOB_UID)
    time.sleep(SETTINGS_DELAY_SECONDS)
    programs[0].call(change_mapping, b"DAMAGED!")
    for program in programs:
        program.exit()
    time.sleep(1)
    cluster.wait_committed()
    run_and_print(cluster, 1, "activity", "/model.bin")
    print("the file has", content := read_as(cluster, 1, 0, "model.bin"))
    return content != b"original\n"


run_scenario(check_block)
