"""SketchUp's backup has neither a companion rule nor a backup's suffix, so its open document cannot be saved in an outage.

With --control the backup is model.skp.bak.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program, run_shell

BACKUP_NAME = "model.skp.bak" if IS_CONTROL else "model.skb"


def check_save(cluster):
    run_shell(f"echo first | tee model.skp {BACKUP_NAME}", cluster.get_path(1))
    cluster.wait_committed()
    cluster.read_tree(0)
    editor, path = Program(0), cluster.get_path(0, "model.skp")
    editor.call(os.open, path, os.O_RDWR)
    cluster.cut_link(0)
    editor.call(write_file, cluster.get_path(0, "save.tmp"), b"second")
    error = capture_error(editor.call, os.rename, path, cluster.get_path(0, BACKUP_NAME))
    return [f"the rename of the open, leased document to its backup fails with {error}"] * bool(error)


run_scenario(check_save)
