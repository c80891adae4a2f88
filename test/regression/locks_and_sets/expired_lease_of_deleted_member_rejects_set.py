"""After a lost lease, all changes of a file set take effect if no other office has touched it meanwhile (docs/file-sets.md).

Before the outage, office1 creates and deletes the spatial index of a shapefile, and office0 takes the set back. Both links then fail,
and office0 saves the shapefile and returns first, after the term. With --control office1 is drained before the outage.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_outage(cluster):
    for office, script in ((0, "echo 1 | tee roads.shp roads.dbf"), (1, "echo 1 > roads.qix"), (1, "rm roads.qix"), (0, ": >> roads.shp")):
        run_shell(script, cluster.get_mount(office))
        cluster.wait_committed()
        time.sleep(4)
    if IS_CONTROL:
        cluster.run_in_office(1, "drain")
    cluster.read_tree(0)
    cluster.cut_link(0, 1)
    run_shell("echo 2 | tee -a roads.shp roads.dbf", cluster.get_mount(0))
    cluster.wait_for_regrant()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office0", tree := cluster.read_tree(0))
    return [] if tree["roads.shp"] == b"1\n2\n" else ["an uncontested save has become a conflict copy"]


run_scenario(check_outage, "--lease-term", "8s")
