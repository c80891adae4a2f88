"""A save pauses for 5 s between two closed members of a shapefile, and the link is then cut. Its first calls equal a finished edit,
so another office sees that prefix of the changes. It gets the rest when the link returns.

With --control the save does not pause, and that office must have both members.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import run_shell


def check_save(cluster):
    run_shell("echo old > roads.shp; echo old > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("echo new > roads.shp" + ("; echo new > roads.dbf" if IS_CONTROL else ""), cluster.get_path(0))
    time.sleep(5)
    cluster.cut_link(0)
    run_shell("echo new > roads.dbf", cluster.get_path(0))
    during_outage = cluster.read_tree(1)
    cluster.heal_link(0)
    cluster.wait_committed()
    after_outage = cluster.read_tree(1)
    checks = {
        f"office1 has {during_outage} during the outage": during_outage == {"roads.shp": b"new\n", "roads.dbf": b"new\n" if IS_CONTROL else b"old\n"},
        f"office1 has {after_outage} after the outage": after_outage == {"roads.shp": b"new\n", "roads.dbf": b"new\n"},
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_save)
