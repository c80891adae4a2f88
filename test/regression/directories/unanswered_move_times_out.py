"""The link fails between the request and the response of a directory's move. The call returns ETIMEDOUT, and afterwards both offices
have the directory and its file under one name. A move during the outage is refused, and has no effect.

With --control the link works.
"""

import os

from harness.checks import IS_CONTROL, capture_error, wait_until
from harness.cluster import run_scenario
from harness.files import write_file


def check_move(cluster):
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    os.mkdir(remote / "moved")
    os.mkdir(remote / "other")
    write_file(remote / "moved/plan.dwg", b"plan")
    cluster.run_in_office(1, "drain")
    cluster.wait_committed()
    os.rename(local / "moved", local / "site")  # office0 keeps the leases on both names
    if not IS_CONTROL:
        cluster.run_dev("cut", "office0", "--path", "down")
    error = capture_error(os.rename, local / "site", local / "moved")
    later_error = "EROFS" if IS_CONTROL else capture_error(os.rename, local / "other", local / "renamed")
    cluster.heal_link(0)
    cluster.wait_committed()
    expected_trees = [{"other/": None, f"{name}/": None, f"{name}/plan.dwg": b"plan"} for name in ("moved", "site")[:2 - IS_CONTROL]]
    tree = cluster.read_tree(1)
    checks = {
        f"the unanswered move returns {error}": error == (None if IS_CONTROL else "ETIMEDOUT"),
        f"the move during the outage returns {later_error}": later_error in ("EROFS", "EHOSTUNREACH"),
        f"office1 has {tree}": tree in expected_trees,
        "office0 differs from office1": wait_until(lambda: cluster.read_tree(0) == tree, 10),
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_move)
