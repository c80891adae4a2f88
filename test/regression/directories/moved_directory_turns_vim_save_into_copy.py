"""Vim's save of a single text file in an outage becomes a conflict copy if another office renames its directory after the term.

docs/rules.md says that such a save follows the directory. Its short-lived backup makes it a set. With --control the file is saved in place.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell

SAVE = "echo new > notes.txt" if IS_CONTROL else "mv notes.txt notes.txt~; echo new > notes.txt; rm notes.txt~"


def check_save(cluster):
    run_shell("mkdir job; echo old > job/notes.txt", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(SAVE, cluster.get_path(0, "job"))
    cluster.wait_for_regrant()
    os.rename(cluster.get_path(1, "job"), cluster.get_path(1, "2027-job"))
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "2027-job"))
    return ["the save is not the head"] * (tree != {"notes.txt": b"new\n"})


run_scenario(check_save, "--lease-term", "12s")
