"""The replay after a lost disk leaves renamed files under their former names too, although nobody has contested them.

With --control no directory changes between the renames.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import print_tree
from harness.processes import run_shell
from harness.takeover import start_filers_in_order

FIRST, SECOND = "office0-a", "office0-b"


def check_renames(cluster):
    run_shell("mkdir other; for name in a.txt m.shp m.dbf; do echo $name > $name; done", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(4)
    cluster.cut_link(0)
    run_shell(f"mv m.shp x.tmp; mv m.dbf c.txt; {'true' if IS_CONTROL else 'chmod 750 other'}; mv a.txt x.tmp", cluster.get_path(0))
    time.sleep(4)
    cluster.run_dev("kill", FIRST)
    cluster.run_dev("wipe", SECOND)
    start_filers_in_order(cluster, (SECOND, FIRST))
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    return list(tree) != ["c.txt", "other/", "x.tmp"]


run_scenario(check_renames, *DISK_FAULT_FLAGS)
