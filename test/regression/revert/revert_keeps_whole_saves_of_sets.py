"""Alice saves roads before a time, and rivers partly before and partly after it. Both commit later. The administrator reverts her since that time.

roads must keep her save, and rivers must lose all of it. With --control both are saved after the time, and lose it.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import ALICE_UID, format_result, run_shell

NAMES = ("roads.shp", "roads.dbf", "rivers.shp", "rivers.dbf")


def check_revert(cluster):
    def save_members(names, text, **options):
        run_shell("umask 0; " + "; ".join(f"printf {text} > {name}" for name in names), cluster.get_path(0), **options)

    save_members(NAMES, "old")
    cluster.wait_committed()
    early_count = 0 if IS_CONTROL else 3
    if early_count:
        save_members(NAMES[:early_count], "new", uid=ALICE_UID)
    time.sleep(1)
    start_time = mark_time().isoformat()
    save_members(NAMES[early_count:], "new", uid=ALICE_UID)
    cluster.wait_committed()
    result = cluster.run_in_office(0, "revert", "/", "--user", ALICE_UID, "--since", start_time, check=False)
    cluster.wait_committed()
    expected = {name: b"new" if name.startswith("roads") and not IS_CONTROL else b"old" for name in NAMES}
    tree = cluster.read_tree(1)
    return [f"office1 has {tree} after {format_result(result)}"] * (tree != expected or result.returncode != 0)


run_scenario(check_revert)
