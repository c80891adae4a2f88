"""A script empties a report, and then fills it through another descriptor. A quota refuses the first write.

The previous version must stay, or become a visible conflict copy. With --control the emptying descriptor writes.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell, try_shell

FILL = "dd if=/dev/zero bs=100000 count=1"


def check_report(cluster):
    run_shell("mkdir jobs; echo previous > jobs/report.csv; head -c 990000 /dev/zero > jobs/mesh.bin", cluster.get_path(0))
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "jobs", "1MB")
    time.sleep(3)
    result = try_shell(f"{{ echo header; {FILL}; }} > report.csv" if IS_CONTROL else f": > report.csv; {FILL} >> report.csv", cluster.get_path(0, "jobs"))
    require_condition("No space" in result.stderr, f"the quota has refused nothing: {result.stderr}")
    time.sleep(1)
    cluster.wait_committed()
    tree = cluster.read_tree(1, "jobs")
    print({name: len(content) for name, content in tree.items()})
    return ["no visible file has the previous version"] * (b"previous\n" not in tree.values())


run_scenario(check_report, "--rtt", "10ms")
