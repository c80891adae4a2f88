"""A directory move from before an outage discards the outage's deletions, and turns its file sets into conflict copies.

A program's working directory is `job/gis`. Another office renames `job` while the link works. Later, in an outage beyond the term,
the program deletes a file and saves a shapefile. No other office does anything meanwhile. With --control it enters the directory after the rename.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, write_file
from harness.processes import Program, run_shell


def check_changes(cluster):
    run_shell("mkdir -p job/gis; cd job/gis; for name in notes.txt roads.shp roads.dbf; do echo old > $name; done", cluster.get_path(0))
    cluster.wait_committed()
    program = Program(0)
    program.call(os.chdir, cluster.get_path(0, "job/gis"))
    time.sleep(2)
    os.rename(cluster.get_path(1, "job"), cluster.get_path(1, "2027-job"))
    time.sleep(5)
    if IS_CONTROL:
        program.call(os.chdir, cluster.get_path(0, "2027-job/gis"))
    cluster.cut_link(0)
    program.call(os.unlink, "notes.txt")
    for name in ("roads.shp", "roads.dbf"):
        program.call(write_file, name, b"new")
    program.exit()
    cluster.wait_for_regrant()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "2027-job/gis"))
    return ["the uncontested changes are not applied"] * (tree != {"roads.dbf": b"new", "roads.shp": b"new"})


run_scenario(check_changes, "--lease-term", "15s")
