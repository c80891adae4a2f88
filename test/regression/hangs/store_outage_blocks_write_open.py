"""While the object store is down, calls that need a commit must end with an error, and the office with the lease keeps saving.

With --control the object store works.
"""

import os

from harness.checks import IS_CONTROL, capture_error, wait_until
from harness.cluster import run_scenario
from harness.files import open_and_close, print_tree, write_file
from harness.processes import ALICE_UID, Program, call_as

TIMEOUT_SECONDS = 70


def check_calls(cluster):
    local, remote = cluster.get_path(0, "jobs"), cluster.get_path(1, "jobs")
    call_as(ALICE_UID, os.makedirs, f"{local}/site")
    call_as(ALICE_UID, write_file, f"{local}/plan.dwg", b"old")
    cluster.run_in_office(0, "drain")
    cluster.wait_committed()
    detached_store = cluster.object_store.with_name("detached-objects")
    if not IS_CONTROL:
        cluster.object_store.rename(detached_store)
        cluster.object_store.touch()
    call_as(ALICE_UID, open_and_close, f"{local}/job.lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    call_as(ALICE_UID, write_file, f"{local}/plan.dwg", b"second")
    call_as(ALICE_UID, os.unlink, f"{local}/job.lock")
    call_as(ALICE_UID, write_file, f"{local}/site/notes.txt", b"notes")
    call_as(ALICE_UID, os.rename, f"{local}/site/notes.txt", f"{local}/notes.txt")
    calls = {
        "write-open": (open_and_close, f"{remote}/plan.dwg"),
        "lock file": (open_and_close, f"{remote}/job.lock", os.O_WRONLY | os.O_CREAT),
        "rmdir": (os.rmdir, f"{local}/site"),
        "save": (write_file, f"{local}/plan.dwg", b"third"),
    }
    programs = {name: Program(ALICE_UID) for name in calls}
    for name, program in programs.items():
        program.start_call(*calls[name])
        program.connection.poll(2)
    wait_until(lambda: all(program.connection.poll() for program in programs.values()), TIMEOUT_SECONDS)
    blocked = [name for name, program in programs.items() if not program.connection.poll()]
    if not IS_CONTROL:
        cluster.object_store.unlink()
        detached_store.rename(cluster.object_store)
    if blocked:
        return [f"{blocked} have not returned after {TIMEOUT_SECONDS} s"]
    print({name: capture_error(program.finish_call) for name, program in programs.items()})
    cluster.wait_committed()
    call_as(ALICE_UID, open_and_close, f"{remote}/plan.dwg")
    print_tree("office1", tree := cluster.read_tree(1, "jobs"))
    expected = {"notes.txt": b"notes", "plan.dwg": b"third"}
    return [] if {name: data for name, data in tree.items() if data} == expected else [f"office1 does not have {expected}"]


run_scenario(check_calls)
