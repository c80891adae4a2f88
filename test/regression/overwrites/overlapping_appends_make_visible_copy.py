"""Programs open one new log with O_CREAT and O_APPEND, and their appends overlap. None replaces a byte, so no conflict copy is due.

With --control each program closes the log before the next one writes.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program

FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
# A step is a user's initial and an action: open, write, close, or read through another descriptor. Carol is in the other office.
SEQUENCES = {
    "shared_save": "ao aw ac bo bw bc co cw cc ao bo aw bw ac bc",
    "write_after_shared_save": "ao aw ac bo bw bc co cw cc ao bo aw bw bc aw ac",
    "earlier_reader": "ao aw ac br co cw cc ao bo aw bw ac bc",
    "late_creator": "ao bo bw bc aw ac",
}


def check_appends(cluster):
    os.chmod(cluster.get_path(0), 0o777)
    cluster.wait_committed()
    programs, violations = {"a": Program(ALICE_UID), "b": Program(BOB_UID), "c": Program(CAROL_UID)}, []
    for name, sequence in SEQUENCES.items():
        descriptors, expected = {}, b""
        for index, (user, action) in enumerate(sequence.split()):
            program, path = programs[user], cluster.get_path(int(user == "c"), f"{name}.log")
            if action == "o" and not IS_CONTROL or action == "w" and IS_CONTROL:
                descriptors[user] = program.call(os.open, path, FLAGS, 0o666)
            if action == "r":
                program.call(read_file, path)
            if action == "w":
                expected += (line := f"step {index} by {user}\n".encode())
                program.call(os.write, descriptors[user], line)
            if action == "c" and not IS_CONTROL or action == "w" and IS_CONTROL:
                program.call(os.close, descriptors[user])
                cluster.wait_committed()
        if (actual := cluster.read_tree(1)[f"{name}.log"]) != expected:
            violations.append(f"{name}.log holds {actual}, expected {expected}")
    return violations + [f"{'listed' if copy['listed'] else 'visible'} copy {copy['copy_path']}" for copy in cluster.list_conflicts()]


run_scenario(check_appends)
