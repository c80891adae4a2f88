"""In an outage a program writes a backup under a new name of its document's stem, and another office creates that name too.

The save must be applied, because its lease is valid. With --control the other office creates nothing.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import Cluster, run_scenario
from harness.files import print_tree, write_file
from harness.processes import Program


def save_with_backup(descriptor: int, backup_path: str) -> None:
    write_file(backup_path, os.pread(descriptor, 100, 0))
    os.pwrite(descriptor, b"ours", 0)
    os.close(descriptor)


def check_leased_save(cluster: Cluster) -> bool:
    write_file(path := cluster.get_path(0, "plan.dwg"), b"base")
    cluster.wait_committed()
    editor = Program(0)
    descriptor = editor.call(os.open, path, os.O_RDWR)
    cluster.cut_link(0)
    editor.call(save_with_backup, descriptor, cluster.get_path(0, "plan.skb"))
    if not IS_CONTROL:
        write_file(cluster.get_path(1, "plan.skb"), b"theirs")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    return tree["plan.dwg"] != b"ours"


run_scenario(check_leased_save)
