"""A mkdir whose commit a cut has interrupted is merged into another office's unrelated directory, with all files saved in it.

Alice makes `drafts` in one project after another, and her link drops meanwhile. She saves a drawing in each. After the term Bob, who
does not see those, makes `drafts` too, and renames it to `issued`. With --control Alice makes the directories after the cut.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import write_file

PROJECT_COUNT = 24


def check_directories(cluster):
    def make_directory(index):
        time.sleep(index * 0.08)
        return capture_error(os.mkdir, cluster.get_path(0, f"p{index}/drafts"))

    for index in range(PROJECT_COUNT):
        os.mkdir(cluster.get_path(0, f"p{index}"))
    cluster.wait_committed()
    time.sleep(4)
    cluster.run_dev("link", "office0", "--rtt", "400ms")
    if IS_CONTROL:
        cluster.cut_link(0)
    with ThreadPoolExecutor(PROJECT_COUNT) as executor:
        errors = executor.map(make_directory, range(PROJECT_COUNT))
        time.sleep(1.9)
        cluster.cut_link(0)
        indexes = [index for index, error in enumerate(errors) if not error]
    indexes = [index for index in indexes if not capture_error(write_file, cluster.get_path(0, f"p{index}/drafts/alice.dwg"), b"alice")]
    cluster.wait_for_regrant()
    indexes = [index for index in indexes if not os.listdir(cluster.get_path(1, f"p{index}"))]
    require_condition(indexes, "every mkdir has committed before the cut")
    for index in indexes:
        os.mkdir(cluster.get_path(1, f"p{index}/drafts"))
        write_file(cluster.get_path(1, f"p{index}/drafts/bob.dwg"), b"bob")
        os.rename(cluster.get_path(1, f"p{index}/drafts"), cluster.get_path(1, f"p{index}/issued"))
    cluster.run_dev("link", "office0", "--rtt", "30ms")
    cluster.heal_link(0)
    cluster.wait_committed()

    print(f"{len(indexes)} projects; conflicts:", [(conflict["cause"], conflict["copy_path"], conflict["applied"]) for conflict in cluster.list_conflicts()])
    trees = {index: cluster.read_tree(1, f"p{index}") for index in indexes}
    expected = {"drafts/": None, "drafts/alice.dwg": b"alice", "issued/": None, "issued/bob.dwg": b"bob"}
    return [f"p{index} has {list(tree)}" for index, tree in trees.items() if tree != expected]


run_scenario(check_directories, "--lease-term", "6s")
