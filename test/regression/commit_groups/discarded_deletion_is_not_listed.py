"""An acknowledged deletion that the hub discards is listed as a conflict.

office1 has the lease of notes.txt~. The cut-off office0 edits notes.txt and deletes notes.txt~, which passes as its backup.
office1 changes that file meanwhile, so it stays. With --control office1 changes nothing.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file, write_file


def check_deletion(cluster):
    write_file(cluster.get_path(1, "notes.txt~"), b"draft")
    write_file(cluster.get_path(0, "notes.txt"), b"notes")
    cluster.wait_committed()
    cluster.read_tree(0)
    with open(cluster.get_path(0, "notes.txt"), "r+b"):
        cluster.cut_and_disconnect(0)
        os.unlink(cluster.get_path(0, "notes.txt~"))
    if not IS_CONTROL:
        edit_file(cluster.get_path(1, "notes.txt~"), b" changed")
    cluster.heal_link(0)
    cluster.wait_committed()
    listed = cluster.run_in_office(1, "conflicts", "list", "--all").stdout
    return ["the deletion has no effect, and is not listed"] * ("notes.txt~" in cluster.read_tree(1) and "notes.txt~" not in listed)


run_scenario(check_deletion)
