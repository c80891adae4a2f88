"""Bob may use a visible conflict copy exactly while he can reach its original. Carol, who wrote the copy, always may, and only she in an outage.

With --control the original's directories are public.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time, read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_process, run_shell, try_call_as

MOVES = {
    "moved": "mkdir -m {mode} work; mv pay.txt work",
    "restricted_later": "mkdir work; mv pay.txt work; sleep 2; chmod {mode} work",
    "parent_moved": "mkdir -m {mode} work; mkdir job; mv pay.txt job; sleep 2; mv job work",
    "opened": "chmod 700 .; mkdir -m {mode} work; mv pay.txt work; sleep 2; chmod 777 .",
    "renamed": "mv pay.txt pay2.txt; sleep 2; mkdir -m {mode} work; mv pay2.txt work",
    "edited_copy": "mkdir -m {mode} work; mv pay.txt work",
}


def make_copy(cluster, case):
    run_shell(f"umask 0; mkdir {case}; echo secret > {case}/pay.txt", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    os.seteuid(CAROL_UID)
    descriptor = os.open(cluster.get_path(0, f"{case}/pay.txt"), os.O_WRONLY | os.O_APPEND)
    os.seteuid(0)
    cluster.run_program("end-session", cluster.get_path(0, f"{case}/pay.txt"), check=True)
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    paths = list(cluster.get_mount(1).glob(f"{case}/pay (conflict*"))
    require_condition(len(paths) == 1, f"{case} has the copies {paths}, expected one")
    if case == "edited_copy":
        run_shell(f"echo edited >> '{paths[0].name}'", paths[0].parent, CAROL_UID)
        cluster.wait_committed()
    return paths[0]


def check_copies(cluster):
    copies, violations = {case: make_copy(cluster, case) for case in MOVES}, []

    def check_reader(stage, uid, path, is_admitted):
        if isinstance(result := try_call_as(uid, read_file, path), bytes) != is_admitted:
            violations.append(f"{stage}: user {uid} gets {result} from {path}")

    for case, script in MOVES.items():
        run_shell(script.format(mode=755 if IS_CONTROL else 700), cluster.get_path(0, case), ALICE_UID)
    cluster.wait_committed()
    snapshot = format_snapshot(mark_time())
    for path in copies.values():
        check_reader("private", ALICE_UID, path, True)
        check_reader("private", CAROL_UID, path, True)
        check_reader("private", BOB_UID, path, IS_CONTROL)
        check_reader("private", BOB_UID, path.parent / ".snapshots" / snapshot / path.name, IS_CONTROL)
    if not IS_CONTROL:
        path = copies["moved"]
        resolutions = [[cluster.binary, "conflicts", "resolve", path, "--keep", side] for side in ("both", "copy")]
        for command in (["mv", path, path.with_name("mine.txt")], ["truncate", "-s", "-1", path], *resolutions):
            if run_process(command, BOB_UID, check=False).returncode == 0:
                return [*violations, f"Bob's {command} succeeds"]

    cluster.cut_and_disconnect(1)
    for case in ("moved", "edited_copy"):
        for uid in (ALICE_UID, BOB_UID, CAROL_UID):
            check_reader("outage", uid, copies[case], uid == CAROL_UID)
    cluster.heal_link(1)

    run_shell("chmod 755 */work", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    wait_until(lambda: isinstance(try_call_as(BOB_UID, read_file, copies["moved"]), bytes), 30)
    for path in copies.values():
        check_reader("public", BOB_UID, path, True)
    cluster.run_program("conflicts", "resolve", copies["moved"], "--keep", "copy", uid=BOB_UID, check=True)
    return violations


run_scenario(check_copies, "--shards", "4")
