"""New files whose names collide with nothing must keep their names.

office0 makes a directory and starts to fill it, and both offices lose the hub. office1 copies 2,000 other files into that
directory. Its link returns first, and that of office0 10 s later, far within the term. With --control office1 copies 900 files.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_tree, write_file

FILE_COUNT = 900 if IS_CONTROL else 2000


def check_names(cluster):
    os.mkdir(cluster.get_path(0, "survey"))
    expected = {}
    for index in range(1000):
        write_file(cluster.get_path(0, f"survey/north{index}.jpg"), expected.setdefault(f"north{index}.jpg", b"north %d" % index))
        if os.path.exists(cluster.get_path(1, "survey/north0.jpg")):
            break
        time.sleep(0.05)
    os.listdir(cluster.get_path(1, "survey"))
    cluster.cut_link(0, 1)
    start_time = time.monotonic()
    for index in range(FILE_COUNT):
        write_file(cluster.get_path(1, f"survey/south{index}.jpg"), expected.setdefault(f"south{index}.jpg", b"south %d" % index))
    print(f"office1 saved {FILE_COUNT} files in {time.monotonic() - start_time:.0f} s")
    cluster.heal_link(1)
    time.sleep(10)
    cluster.heal_link(0)
    cluster.wait_committed(120)
    tree = read_tree(cluster.get_path(1, "survey"))
    require_condition(sorted(tree.values()) == sorted(expected.values()), f"the directory has {len(tree)} files, or other contents; expected {len(expected)}")
    missing, copies = sorted(expected.keys() - tree.keys()), sorted(tree.keys() - expected.keys())
    return [f"{len(missing)} of {FILE_COUNT} saved names are gone, such as {missing[0]}; there are {len(copies)} copies, such as {copies[0]}"] if missing else []


run_scenario(check_names, "--rtt", "30ms")
