"""A cut-off office's renames within a directory act as copies if another office renames that directory after the term. Nothing is listed.

docs/rules.md says that renames follow the directory. One file is moved into a new subdirectory, and one is renamed twice.
With --control the subdirectory is from before the outage, and the second file is renamed once.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell

RENAMES = "mv b.txt d.txt" if IS_CONTROL else "mv b.txt c.txt; mv c.txt d.txt"


def check_renames(cluster):
    run_shell("mkdir job; cd job; echo a > a.txt; echo b > b.txt" + "; mkdir superseded" * IS_CONTROL, cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(f"mkdir -p superseded; mv a.txt superseded; {RENAMES}", cluster.get_path(0, "job"))
    cluster.wait_for_regrant()
    os.rename(cluster.get_path(1, "job"), cluster.get_path(1, "2027-job"))
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "2027-job"))
    return [f"{name} exists under its former name too" for name in ("a.txt", "b.txt") if name in tree]


run_scenario(check_renames, "--lease-term", "12s")
