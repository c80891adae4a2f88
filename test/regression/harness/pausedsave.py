"""A save of a shapefile that pauses between its two closed members, while its office's link is cut."""

import time

from harness.checks import IS_CONTROL
from harness.processes import run_shell


def check_paused_save(cluster, pause_seconds):
    """Returns the violations. With --control the save has ended, and has been committed, before the cut."""
    run_shell("echo old > roads.shp; echo old > roads.dbf", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("echo new > roads.shp" + ("; echo new > roads.dbf" if IS_CONTROL else ""), cluster.get_path(0))
    time.sleep(15 if IS_CONTROL else pause_seconds)
    cluster.cut_link(0)
    run_shell("echo new > roads.dbf", cluster.get_path(0))
    during_outage = cluster.read_tree(1)
    cluster.heal_link(0)
    cluster.wait_committed()
    after_outage = cluster.read_tree(1)
    expected = b"new\n" if IS_CONTROL else b"old\n"
    checks = {
        f"office1 has {during_outage} during the outage": during_outage == {"roads.shp": expected, "roads.dbf": expected},
        f"office1 has {after_outage} after the outage": after_outage == {"roads.shp": b"new\n", "roads.dbf": b"new\n"},
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]
