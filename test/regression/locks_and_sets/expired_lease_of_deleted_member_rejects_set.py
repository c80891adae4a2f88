"""After a lost lease, all changes of a file set take effect if no other office has touched it meanwhile (docs/file-sets.md).

Before the outage, office1 creates and deletes an index of a geodatabase, and office0 takes the set back. Both links then fail,
and office0 saves its table and returns first, after the term. With --control office1 is drained before the outage.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell

SET_UP_STEPS = ((0, "mkdir site.gdb; echo 1 > site.gdb/table"), (1, "echo 1 > site.gdb/index"), (1, "rm site.gdb/index"), (0, ": >> site.gdb/table"))


def check_outage(cluster):
    for office, script in SET_UP_STEPS:
        run_shell(script, cluster.get_mount(office))
        cluster.wait_committed()
        time.sleep(4)
    if IS_CONTROL:
        cluster.run_in_office(1, "drain")
    cluster.read_tree(0)
    cluster.cut_link(0, 1)
    run_shell("echo 2 >> site.gdb/table", cluster.get_mount(0))
    cluster.wait_for_regrant()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office0", tree := cluster.read_tree(0))
    return [] if tree == {"site.gdb/": None, "site.gdb/table": b"1\n2\n"} else ["an uncontested save has become a conflict copy"]


run_scenario(check_outage, "--lease-term", "8s")
