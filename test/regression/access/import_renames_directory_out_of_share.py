"""A share limits an imported directory to office0. The old server renames it, and the next import brings its files outside the share.

office1 must not read them. With --control the old server renames nothing.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell


def check_import(cluster):
    source = cluster.work_directory / "source"
    run_shell("mkdir -p source/hr; echo SECRET > source/hr/pay.xlsx; sleep 1", cluster.work_directory)
    require_condition(cluster.try_on_hub("import", source), "the first pass fails")
    cluster.wait_committed()
    cluster.run_in_office(0, "share", "add", "/hr", "HR", "--offices", "office0")
    run_shell("true" if IS_CONTROL else "mv hr personnel", source)
    time.sleep(5)
    cluster.try_on_hub("import", source)
    cluster.wait_committed()
    return [f"office1 reads {path}" for path in run_shell("grep -rls SECRET .", cluster.get_mount(1), check=False).stdout.split()]


run_scenario(check_import)
