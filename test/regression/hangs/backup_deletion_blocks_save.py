"""In an outage, a save of a leased file must succeed if it first deletes another office's backup, as vim does with `set backup`.

With --control the save renames the document over the backup without deleting it.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program, run_shell


def save_document(path):
    if not IS_CONTROL:
        os.unlink(f"{path}~")
    os.rename(path, f"{path}~")
    write_file(path, b"second\n")


def check_save(cluster):
    run_shell("echo first | tee notes.txt notes.txt~", cluster.get_path(1))
    cluster.wait_committed()
    cluster.read_tree(0)
    editor, path = Program(0), cluster.get_path(0, "notes.txt")
    editor.call(os.open, path, os.O_RDWR)
    cluster.cut_link(0)
    error = capture_error(editor.call, save_document, path)
    return [f"the save of the open, leased document fails with {error}"] if error else []


run_scenario(check_save)
