"""A filer starts with an image of its disk from during an fsync that then failed. The image is that of a crash before the answer,
so the save may become the head. It must be whole, and the previous version must stay in the history.

The link is cut and the standby is paused, so the save has no second party. With --control the image follows the refusal,
and the save must not become the head.
"""

import os
import signal
import time
from pathlib import Path

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, Program, call_as
from harness.versions import restore_each_version


def list_files(directory):
    return [path for path in Path(directory).rglob("*") if path.is_file()]


def read_image(directory, process_id):
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.1)
    image = {path: path.read_bytes() for path in list_files(directory)}
    os.kill(process_id, signal.SIGCONT)
    return image


def restore_image(directory, image):
    """Keeps the inodes, as a block-level snapshot does."""
    for path in set(list_files(directory)) - set(image):
        path.unlink()
    for path, content in image.items():
        path.write_bytes(content)


def check_refused_save(cluster):
    path = cluster.get_path(0, "plan.dwg")
    call_as(0, write_file, path, b"old")
    cluster.wait_committed()
    office = cluster.get_office_status(0)
    primary_pid, standby_pid = (cluster.get_node_status(office[role])["process_id"] for role in ("primary", "standby"))
    directory, editor = cluster.get_data_directory(office["primary"]), Program(ALICE_UID)
    descriptor = editor.call(os.open, path, os.O_RDWR)
    editor.call(os.pread, descriptor, 100, 0)
    editor.call(os.pwrite, descriptor, b"new", 0)
    cluster.cut_link(0)
    os.kill(standby_pid, signal.SIGSTOP)
    editor.start_call(os.fsync, descriptor)
    time.sleep(0.7)
    image = read_image(directory, primary_pid)
    require_condition(capture_error(editor.finish_call) is not None, "fsync succeeded without a second party")
    if IS_CONTROL:
        image = read_image(directory, primary_pid)
    for role in ("standby", "primary"):
        cluster.run_dev("kill", office[role])
    restore_image(directory, image)
    cluster.heal_link(0)
    for role in ("primary", "standby"):
        cluster.run_dev("start", office[role])
    cluster.wait_serving(0)
    cluster.wait_committed()
    head = call_as(0, read_file, cluster.get_path(1, "plan.dwg"))
    print(f"head in office1: {head}")
    editor.exit()
    call_as(ALICE_UID, write_file, path, b"repeated")  # Her next save ends the lock that the restart has kept.
    cluster.wait_committed()
    history = restore_each_version(cluster, 0, "plan.dwg")
    checks = {
        f"the head is {head}": head == b"old" or head == b"new" and not IS_CONTROL,
        f"the history is {history}": b"old" in history and set(history[history.index(b"old"):]) <= {b"old", head, b"repeated"},
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_refused_save)
