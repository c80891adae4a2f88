"""A long-running program tries a shared lock on a text file that another office is editing, gets EAGAIN, and reads the whole file without it.

After the other office has closed the file, that program must be able to save it. With --control it tries no lock.
"""

import fcntl
import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program


def load_settings(path):
    with open(path, "rb") as file:
        return IS_CONTROL or capture_error(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB), file.read()


def replace_settings(path):
    write_file(path + ".new", b"width = 3\n")
    os.replace(path + ".new", path)


def check_saves(cluster):
    os.umask(0)
    os.mkdir(cluster.get_path(0, "tool"))
    alice_path, bob_path = (cluster.get_path(office, "tool/settings.ini") for office in (0, 1))
    write_file(alice_path, b"width = 1\n")
    cluster.wait_committed()
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    bob.call(read_file, bob_path)
    descriptor = alice.call(os.open, alice_path, os.O_RDWR)
    print("lock and read:", bob.call(load_settings, bob_path))
    alice.call(os.close, descriptor)
    time.sleep(5)
    results = {"truncation": capture_error(bob.call, write_file, bob_path, b"width = 2\n"), "rename": capture_error(bob.call, replace_settings, bob_path)}
    return [f"the save by {method} gives {result}" for method, result in results.items() if isinstance(result, str)]


run_scenario(check_saves, "--rtt", "10ms")
