"""After a lost lease, all changes of a file set take effect if no other office has touched it (docs/file-sets.md).

Only office0 works. It deletes a member of a geodatabase, and later its standby takes over with an empty disk. After the
abandoned leases have expired, it saves another member in a long outage. With --control it does not delete a member.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_outage(cluster):
    mount, office = cluster.get_mount(0), cluster.get_office_status(0)
    run_shell("mkdir -p x.gdb/sub; echo 1 | tee x.gdb/table x.gdb/sub/index x.gdb/sub/old", mount)
    cluster.wait_committed()
    time.sleep(4)
    run_shell("true" if IS_CONTROL else "rm x.gdb/sub/old", mount)
    cluster.wait_committed()
    cluster.run_dev("wipe", office["standby"])
    cluster.run_dev("kill", office["primary"])
    cluster.run_dev("start", office["standby"], "--no-wait")
    cluster.wait_serving(0, office["primary"])
    cluster.restart_node(0, office["primary"])
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 2)
    run_shell("echo 2 >> x.gdb/table", mount)
    cluster.wait_committed()
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("echo 3 >> x.gdb/table; echo 3 > x.gdb/new", mount)
    cluster.wait_for_regrant()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    return [] if tree["x.gdb/table"] == b"1\n2\n3\n" else ["an uncontested save has become a conflict copy"]


run_scenario(check_outage, *DISK_FAULT_FLAGS, "--lease-term", "8s")
