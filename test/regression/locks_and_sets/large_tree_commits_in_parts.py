"""A save changes 200 files in four directories of a geodatabase. The link is cut once another office sees one, and it must then have all.

With --control the save changes 100 files.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import call_as

DIRECTORIES = [".", "a", "b", "c"]


def save_members(root, label):
    for directory in DIRECTORIES:
        os.makedirs(f"{root}/{directory}", exist_ok=True)
        for index in range(25 if IS_CONTROL else 50):
            write_file(f"{root}/{directory}/t{index}", label + os.urandom(30_000 if directory == "c" else 0))


def check_save(cluster):
    call_as(0, save_members, cluster.get_path(0, "x.gdb"), b"old")
    cluster.wait_committed()
    cluster.run_command("dev", "link", "office0", "--link-rate", "2Mbit")
    call_as(0, save_members, cluster.get_path(0, "x.gdb"), b"new")
    require_condition(wait_until(lambda: call_as(0, read_file, cluster.get_path(1, "x.gdb/t0")) == b"new", 60), "no member is committed after 60 s")
    cluster.cut_link(0)
    is_whole = wait_until(lambda: all(content.startswith(b"new") for content in cluster.read_tree(1, "x.gdb").values() if content), 5)
    return ["x.gdb is mixed"] * (not is_whole)


run_scenario(check_save)
