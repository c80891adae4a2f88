"""`end-session` frees a name in every office, also if Alice's program has removed its file (docs/runbooks.md).

A save that has stalled before its replacement stays as it is, so Bob starts an empty file. If it resumes after his edit, both versions are visible.
With --control the program has only opened the document.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import edit_file, print_tree, read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, format_result, try_call_as

# The steps before the stall and after it, and what Bob must load in between.
CASES = {
    "closed": (["write_temporary", "close", "rename_to_backup"], ["rename_temporary"], b""),
    "open": (["write_temporary", "rename_to_backup"], ["rename_temporary", "close"], b""),
    "unlinked": (["write_temporary", "unlink"], ["rename_temporary", "close"], b""),
    "recreated": (["close", "rename_to_backup", "create"], ["write", "close"], b""),
    "deleted": (["unlink"], ["write", "close"], b""),
}


def run_steps(directory, steps, descriptor):
    """Returns the document's last descriptor."""
    document, temporary = f"{directory}/plan.dwg", f"{directory}/sav1.tmp"
    for step in steps:
        match step:
            case "open":
                descriptor = os.open(document, os.O_RDWR)
                os.read(descriptor, 100)
            case "create":
                descriptor = os.open(document, os.O_RDWR | os.O_CREAT, 0o666)
            case "write":
                os.pwrite(descriptor, b"alice", 0)
            case "close":
                os.close(descriptor)
            case "write_temporary":
                write_file(temporary, b"alice")
            case "rename_to_backup":
                os.rename(document, f"{directory}/plan.bak")
            case "unlink":
                os.unlink(document)
            case "rename_temporary":
                os.rename(temporary, document)
    return descriptor


def create_and_edit(path):
    os.close(os.open(path, os.O_RDWR | os.O_CREAT, 0o666))
    return edit_file(path, b"+bob")


def check_end_session(cluster):
    cases = {"control": ([], ["write", "close"], b"old")} if IS_CONTROL else CASES
    alice, descriptors, violations = Program(ALICE_UID), {}, []
    for name in cases:
        call_as(0, os.mkdir, cluster.get_path(0, name))
        alice.call(write_file, cluster.get_path(0, f"{name}/plan.dwg"), b"old")
    cluster.wait_committed()
    for name, (first_steps, _, _) in cases.items():
        descriptors[name] = alice.call(run_steps, cluster.get_path(0, name), ["open", *first_steps], None)
    time.sleep(4)
    for name, (_, last_steps, expected) in cases.items():
        result = cluster.run_in_office(0, "end-session", f"/{name}/plan.dwg", check=False)
        if result.returncode != 0:
            violations.append(f"{name}: end-session: {format_result(result)}")
            continue
        if (loaded := try_call_as(BOB_UID, create_and_edit, cluster.get_path(1, f"{name}/plan.dwg"))) != expected:
            violations.append(f"{name}: Bob's write-open gives {loaded}, expected {expected}")
            continue
        time.sleep(0.5)
        print(name, "resumes:", capture_error(alice.call, run_steps, cluster.get_path(0, name), last_steps, descriptors[name]))
    alice.exit()
    if violations:
        return violations
    cluster.wait_committed()
    for name, (_, _, expected) in cases.items():
        print_tree(name, tree := cluster.read_tree(1, name))
        required = [expected + b"+bob"] + ([] if name == "deleted" else [b"alice"]) + [b"old"] * ("rename_to_backup" in cases[name][0])
        violations += [f"{name}: no file has {contents}" for contents in required if contents not in tree.values()]
        read_file(cluster.get_path(1, f"{name}/plan.dwg"))
    return violations


run_scenario(check_end_session)
