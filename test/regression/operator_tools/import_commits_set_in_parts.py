"""`import` is killed as soon as an office sees the first change of a geodatabase with three directories, or of 300 files with one stem.

That office must then get all changes of the set. With --control each set has 20 files in one directory.
"""

import os
import subprocess

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario

SETS = [
    [f"x.gdb/{directory}t{index}" for directory in ([""] if IS_CONTROL else ["", "a/", "b/"]) for index in range(20 if IS_CONTROL else 300)],
    [f"scans/scan.{index:03}" for index in range(20 if IS_CONTROL else 300)],
]


def write_source(source, paths, text):
    for path in paths:
        (source / path).parent.mkdir(parents=True, exist_ok=True)
        (source / path).write_text(text)


def count_changed(cluster, paths):
    return sum(os.stat(cluster.get_path(0, path)).st_size == len("changed") for path in paths)


def check_import(cluster):
    source, violations = cluster.work_directory / "source", []
    for paths in SETS:
        write_source(source, paths, "old")
    cluster.run_on_node("hub0", "import", source)
    cluster.wait_committed()
    for paths in SETS:
        write_source(source, paths, "changed")
        importer = subprocess.Popen([cluster.binary, "import", source, "--config", cluster.get_config_path("hub0")], stderr=subprocess.DEVNULL)
        has_begun = wait_until(lambda: count_changed(cluster, paths[::100]), 60, 0.001)
        importer.kill()
        importer.wait()
        require_condition(has_begun, f"no change beside {paths[0]} has arrived after 60 s")
        if (changed_count := count_changed(cluster, paths)) < len(paths):
            violations.append(f"office0 has {changed_count} of the {len(paths)} changes beside {paths[0]}")
    return violations


run_scenario(check_import, "--rtt", "10ms")
