"""Alice writes a shapefile into staging, and renames that directory to final. Another office lists final 4 s after it has appeared there.

It must have the set. With --control the files have suffixes that belong to no set format.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, run_shell

NAMES = ["roads.csv", "roads.txt"] if IS_CONTROL else ["roads.dbf", "roads.shp"]


def check_rename(cluster):
    run_shell(f"mkdir staging; for name in {' '.join(NAMES)}; do echo new > staging/$name; done; mv staging final", cluster.get_path(0), uid=ALICE_UID)
    deadline = time.monotonic() + 30
    while "final" not in os.listdir(cluster.get_path(1)) and time.monotonic() < deadline:
        time.sleep(0.1)
    time.sleep(4)
    names = sorted(os.listdir(cluster.get_path(1, "final")))
    return [f"office1 has {names} in final"] * (names != NAMES)


run_scenario(check_rename)
