"""Editors without an owner file have their documents open while the office is cut off beyond the term. Each must be able to keep saving by rename.

With --control each writes its temporary file, closes the document, renames, and reopens, in that order.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import ALICE_UID, Program, run_shell

STEP_ORDERS = ("close_write_rename", "close_write_backup_rename", "write_rename_close", "write_backup_rename_close")


def save_and_reopen(directory, descriptor, step_order):
    path, temporary_path = f"{directory}/plan.dwg", f"{directory}/save1234.tmp"
    steps = {
        "close": lambda: os.close(descriptor), "write": lambda: write_file(temporary_path, os.urandom(20)),
        "backup": lambda: os.rename(path, f"{directory}/plan.bak"), "rename": lambda: os.rename(temporary_path, path),
    }
    for step in step_order.split("_"):
        steps[step]()
    return os.open(path, os.O_RDWR)


def check_saves(cluster):
    editor, descriptors = Program(ALICE_UID), {}
    for name in STEP_ORDERS:
        run_shell(f"umask 0; mkdir {name}; echo base > {name}/plan.dwg", cluster.get_path(0))
    cluster.wait_committed()
    for name in STEP_ORDERS:
        descriptors[name] = editor.call(os.open, cluster.get_path(0, f"{name}/plan.dwg"), os.O_RDWR)
        editor.call(os.read, descriptors[name], 100)
    cluster.cut_and_disconnect(0)
    cluster.wait_for_regrant()
    for _ in range(2):
        for name, descriptor in descriptors.items():
            if isinstance(descriptor, int):
                descriptors[name] = capture_error(editor.call, save_and_reopen, cluster.get_path(0, name), descriptor, "write_close_rename" if IS_CONTROL else name)
        time.sleep(3)
    return [f"{name}: {error}" for name, error in descriptors.items() if isinstance(error, str)]


run_scenario(check_saves, "--lease-term", "5s")
