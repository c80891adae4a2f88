"""An acknowledged save that is uncommitted when the cluster is upgraded from 0.5.0 does not become the file's contents, if its name has a micro sign.
Its lease is valid, and no other office touches the file.

The earlier program is built from c2f7336e. With --control the name has no letter whose folding has changed.
"""

import os

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree, read_file, write_file
from harness.releases import build_release

NAME = "mesh 5um.dwg" if IS_CONTROL else "mesh 5\u00b5m.dwg"
PRESENT_PROGRAM = os.path.abspath(os.environ["LEASEFS"])
os.environ["LEASEFS"] = build_release("c2f7336e")


def check_upgrade(cluster):
    def upgrade_node(node):
        cluster.run_dev("kill", node)
        (cluster.get_config_path(node).parent / "leasefs").symlink_to(PRESENT_PROGRAM)
        cluster.run_dev("start", node)

    write_file(cluster.get_path(0, NAME), b"first")
    cluster.wait_committed()
    cluster.cut_link(0)
    write_file(cluster.get_path(0, NAME), b"second")
    upgrade_node("hub0")
    for office in (1, 0):
        status = cluster.get_office_status(office)
        for node in (status["standby"], status["primary"]):
            upgrade_node(node)
            cluster.wait_paired(office)
        cluster.wait_serving(office)
    cluster.heal_link(0)
    cluster.wait_committed()
    if wait_until(lambda: read_file(cluster.get_path(1, NAME)) == b"second", 10, 0.5):
        return []
    print_tree("office1", cluster.read_tree(1))
    print(cluster.run_in_office(1, "conflicts", "list", "--all").stdout)
    return [f"{NAME} has its earlier contents"]


run_scenario(check_upgrade, "--rtt", "10ms")
