"""A program closes a duplicate of its descriptor, and writes again. After a failover, the state at that close is only in a conflict copy.

With --control it does not write again.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import Cluster, run_scenario
from harness.files import print_tree, write_file
from harness.processes import Program


def save_through_duplicate(path: str) -> None:
    os.pwrite(descriptor := os.open(path, os.O_WRONLY), b"next", 0)
    os.close(os.dup(descriptor))
    if not IS_CONTROL:
        os.pwrite(descriptor, b"la", 0)


def check_closed_state(cluster: Cluster) -> bool:
    write_file(path := cluster.get_path(0, "plan.dwg"), b"base")
    cluster.wait_committed()
    editor = Program(0)
    editor.call(save_through_duplicate, path)
    cluster.restart_node(0, cluster.fail_over(0))
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    return tree["plan.dwg"] != b"next"


run_scenario(check_closed_state)
