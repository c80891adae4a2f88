"""Alice saves roads.shp, and her SMB client disconnects while writing roads.dbf. Root then runs chmod 600 on the set.

The originals must have that mode in both offices. With --control she closes roads.dbf first.
"""

import time

from harness.cluster import run_scenario
from harness.failedsets import interrupt_write
from harness.processes import run_shell


def check_set(cluster):
    run_shell("umask 0; for suffix in shp dbf prj; do printf old > roads.$suffix; done", cluster.get_path(0))
    cluster.wait_committed()
    alice = cluster.connect_user(0, "alice")
    alice.write_file("roads.shp", b"new")
    interrupt_write(alice, "roads.dbf")
    run_shell("chmod 600 roads.shp roads.dbf roads.prj", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(5)
    modes = [run_shell("stat -c %a roads.shp roads.dbf roads.prj", cluster.get_path(office)).stdout.split() for office in (0, 1)]
    return [f"the modes in the two offices are {modes}"] * (modes != [["600"] * 3] * 2)


run_scenario(check_set, "--smb")
