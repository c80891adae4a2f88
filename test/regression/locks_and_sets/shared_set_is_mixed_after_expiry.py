"""Alice's office loses the lease of a shared model, and Bob then synchronizes. None of her unfinished work may take effect.

Each directory has one trigger. With --control she saves the model in the outage, opens the log first, makes fewer changes and renames nothing.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as

MODEL, LOG, DATA = "a.rvt", "a_backup/a.slog", "a_backup/x.dat"
CASES = ("many_changes", "model_before_log", "new_member", "lost_hold_writes", "lost_hold_renames")


def check_models(cluster):
    def get_path(office, case, name):
        return cluster.get_path(office, f"{case}/{name}")

    os.umask(0)
    for case in CASES:
        os.makedirs(get_path(0, case, "a_backup"))
        for name in (MODEL, LOG, DATA):
            call_as(0, write_file, get_path(0, case, name), b"first")
    cluster.wait_committed()
    cluster.read_tree(1)
    programs, models = {case: Program(ALICE_UID) for case in CASES}, {}
    for case, alice in programs.items():
        for name in (MODEL, LOG) if case == "model_before_log" and not IS_CONTROL else (LOG, MODEL):
            models[case, name] = alice.call(os.open, get_path(0, case, name), os.O_RDWR)
        alice.call(os.pread, models[case, MODEL], 100, 0)
    for case in CASES[:2]:
        programs[case].call(edit_file, get_path(0, case, DATA), b" alice")
    for index in range(100 if IS_CONTROL else 140):
        programs["many_changes"].call(write_file, get_path(0, "many_changes", f"a_backup/{index}.rws"), b"alice")
    time.sleep(4)
    cluster.run_dev("cut", "office0")
    cluster.cut_time = time.monotonic()
    for case in CASES if IS_CONTROL else CASES[:2]:
        programs[case].call(os.pwrite, models[case, MODEL], b"first alice", 0)
        programs[case].call(os.fsync, models[case, MODEL])
    programs["new_member"].call(write_file, get_path(0, "new_member", DATA if IS_CONTROL else "a_backup/new.dat"), b"alice")
    cluster.wait_for_regrant()
    for case in CASES:
        bob = Program(BOB_UID)
        bob.call(os.open, get_path(1, case, LOG), os.O_RDWR)
        for name in (DATA, MODEL):
            bob.call(edit_file, get_path(1, case, name), b" bob")
        bob.exit()
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    time.sleep(3)
    # She still has the model open, and continues the synchronization that she began before the cut.
    case = "lost_hold_writes"
    print(case, capture_error(programs[case].call, write_file, get_path(0, case, DATA), b"first alice"))
    case = "lost_hold_renames"
    programs[case].call(write_file, temporary_path := get_path(0, case, "a_backup/x.tmp"), b"first alice")
    if not IS_CONTROL:
        print(case, capture_error(programs[case].call, os.rename, temporary_path, get_path(0, case, DATA)))
    for case, alice in programs.items():
        print(case, "log:", capture_error(alice.call, os.write, models[case, LOG], b"z"), "model:", capture_error(alice.call, os.pwrite, models[case, MODEL], b"z", 0))
        alice.exit()
    cluster.wait_committed()
    violations = []
    for case in CASES:
        tree = {name: data for name, data in cluster.read_tree(1, case).items() if data and "(conflict" not in name and not name.endswith(".tmp")}
        if applied := [name for name, data in tree.items() if b"alice" in data]:
            violations.append(f"{case}: {len(applied)} files have Alice's changes; model {tree[MODEL]}, x.dat {tree[DATA]}")
    print([conflict["copy_path"] for conflict in cluster.list_conflicts() if ".rws" not in conflict["copy_path"]])
    return violations


run_scenario(check_models, "--lease-term", "10s")
