"""Saves of geodatabases with many members."""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import Cluster
from harness.processes import run_shell


def check_atomic_save(cluster: Cluster, member_count: int) -> list[str]:
    """Cuts the link once another office sees one member, which must then have all. With --control the save has 200."""
    member_count = 200 if IS_CONTROL else member_count
    run_shell("mkdir x.gdb", cluster.get_path(0))
    cluster.wait_committed()
    cluster.run_command("dev", "link", "office0", "--link-rate", "2Mbit")
    run_shell(f"for index in $(seq 2 {member_count}); do echo new > t$index; done; head -c 2M /dev/urandom > t1", cluster.get_path(0, "x.gdb"), timeout_seconds=200)
    require_condition(wait_until(lambda: os.listdir(cluster.get_path(1, "x.gdb")), 60), "no member is committed after 60 s")
    cluster.cut_link(0)
    return ["x.gdb is incomplete"] * (not wait_until(lambda: len(os.listdir(cluster.get_path(1, "x.gdb"))) == member_count, 5))
