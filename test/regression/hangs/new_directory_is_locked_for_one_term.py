"""An office that is cut off while it fills a new directory keeps other offices from creating files there, until its term and
the margin have ended. They are refused with EROFS, and the files of both offices are kept.

With --control the link is cut 5 s after the last file, and nobody is refused.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno, require_condition
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import Program


def create_files(directory):
    for index in range(25):
        write_file(f"{directory}/part{index}.dwg", b"part")
        time.sleep(0.2)


def check_creation(cluster):
    os.mkdir(cluster.get_path(0, "site"))
    program = Program(0)
    program.start_call(create_files, cluster.get_path(0, "site"))
    time.sleep(10 if IS_CONTROL else 3)
    cluster.cut_link(0)
    program.finish_call()
    require_condition(os.path.isdir(cluster.get_path(1, "site")), "office1 does not have the directory")
    path = cluster.get_path(1, "site/new.dwg")
    early_error = capture_errno(write_file, path, b"new")
    cluster.wait_for_regrant()
    late_error = capture_errno(write_file, path, b"new")
    cluster.heal_link(0)
    cluster.wait_committed()
    tree = cluster.read_tree(1, "site")
    checks = {
        f"the creation within the term returns {early_error}": early_error == (None if IS_CONTROL else "EROFS"),
        f"the creation after the margin returns {late_error}": late_error is None,
        f"office1 has {tree}": tree == {"new.dwg": b"new", **{f"part{index}.dwg": b"part" for index in range(25)}},
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_creation, "--lease-term", "20s")
