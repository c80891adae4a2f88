"""Alice has the log of a shared set open, and saves the model from a buffer that lacks Bob's save. His version must be kept.

Bob is no participant, or Alice has lost the lease while she had the model open. With --control she has no log open.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def check_save(cluster, has_outage):
    directory = "outage" if has_outage else "connected"
    model, log = f"{directory}/tower.rvt", f"{directory}/tower_backup/tower.slog"
    os.makedirs(cluster.get_path(0, os.path.dirname(log)))
    for name in (model, log):
        call_as(0, write_file, cluster.get_path(0, name), b"first")
    cluster.wait_committed()
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    if not IS_CONTROL:
        log_descriptor = alice.call(os.open, cluster.get_path(0, log), os.O_RDWR)
    descriptor = alice.call(os.open, cluster.get_path(0, model), os.O_RDWR)
    buffer = alice.call(os.pread, descriptor, 100, 0)
    if has_outage:
        cluster.cut_link(0)
        cluster.wait_for_regrant()
        bob.call(os.open, cluster.get_path(1, log), os.O_RDWR)
    capture_error(alice.call, os.close, descriptor)
    bob.call(edit_file, cluster.get_path(1, model), b" bob")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    if not IS_CONTROL:  # after a lost lease, her calls fail until she does this
        capture_error(alice.call, os.close, log_descriptor)
        alice.call(os.open, cluster.get_path(0, log), os.O_RDWR)
    alice.call(write_file, cluster.get_path(0, model), buffer + b" alice")
    visible, listed = cluster.collect_kept_contents(directory)
    return [f"{directory}: Bob's save is in no file and no copy: {visible}"] * (b"first bob" not in [*visible.values(), *listed])


def check_saves(cluster):
    os.umask(0)
    return check_save(cluster, False) + check_save(cluster, True)


run_scenario(check_saves, "--lease-term", "5s")
