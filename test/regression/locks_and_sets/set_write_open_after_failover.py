"""After a lost lease and a failover, a new process's write-open of a file set gets the branch although the link works.

Alice has a shapefile open through an outage beyond the term, in which Bob commits to it. The link returns, and her saves
become a conflict copy. The primary fails over and her process ends. A new process then opens the set for writing.
With --control the file has no other member.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file, read_label, save_through_descriptor, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as

TERM_SECONDS = 10
NAMES = ("roads.shp",) if IS_CONTROL else ("roads.shp", "roads.dbf")


def open_members(directory):
    return [os.open(f"{directory}/{name}", os.O_RDWR) for name in NAMES]


def save_members(descriptors):
    for descriptor in descriptors:
        save_through_descriptor(descriptor, b" alice")


def load_member(descriptor):
    return os.pread(descriptor, 1000, 0), read_label(descriptor)


def open_and_load(directory):
    return load_member(open_members(directory)[0])


def check_write_open(cluster):
    os.umask(0)
    os.mkdir(cluster.get_path(0, "gis"))
    for name in NAMES:
        write_file(cluster.get_path(0, f"gis/{name}"), b"first")
    cluster.wait_committed()
    alice = Program(ALICE_UID)
    descriptors = alice.call(open_members, cluster.get_path(0, "gis"))
    cluster.cut_link(0)
    cluster.wait_for_regrant()
    alice.call(save_members, descriptors)
    for name in NAMES:
        call_as(BOB_UID, edit_file, cluster.get_path(1, f"gis/{name}"), b" bob")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    cluster.fail_over_and_connect(0)
    alice.exit()
    time.sleep(3)
    result = try_call_as(ALICE_UID, open_and_load, cluster.get_path(0, "gis"))
    print("a new process after the failover:", result)
    return not isinstance(result, str) and b"bob" not in result[0]


run_scenario(check_write_open, "--lease-term", f"{TERM_SECONDS}s")
