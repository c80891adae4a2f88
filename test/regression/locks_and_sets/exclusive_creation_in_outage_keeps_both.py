"""O_EXCL and mkdir of one name succeed in a cut-off office and in a connected one. Afterwards one file is a visible conflict copy,
and the directories have merged. With --control no link is cut, and the second office gets EEXIST.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import run_scenario

CONTENTS = [b"office0", b"office1"]


def create_file(path, content):
    with open(path, "xb") as file:
        file.write(content)


def check_exclusive_creation(cluster):
    os.umask(0)
    directories = [cluster.get_mount(office) / "site" for office in ("office0", "office1")]
    directories[1].mkdir()
    cluster.wait_committed()
    time.sleep(4)  # The directory lease of office1 is returned.
    os.listdir(directories[0])
    if not IS_CONTROL:
        cluster.cut_and_disconnect("office0")
    errors = [capture_errno(create_file, directory / "job.pid", content) for directory, content in zip(directories, CONTENTS)]
    errors += [capture_errno((directory / "mutex").mkdir) for directory in directories]
    for index, directory in enumerate(directories):
        create_file(directory / f"mutex/owner{index}", CONTENTS[index])
    cluster.heal_link(0)
    cluster.wait_committed()
    violations = [f"the errors are {errors}"] * (errors != [None, "EEXIST" if IS_CONTROL else None] * 2)
    for office in (0, 1):
        tree = cluster.read_tree(office, "site")
        print(f"office{office}: {tree}")
        merged = {path: tree.pop(path, "missing") for path in ("mutex/", "mutex/owner0", "mutex/owner1")}
        if list(merged.values()) != [None, *CONTENTS] or "job.pid" not in tree or sorted(tree.values()) != CONTENTS[:2 - IS_CONTROL]:
            violations.append(f"office{office} lacks a file or has a surplus one")
    return violations


run_scenario(check_exclusive_creation, "--hubs", "3", "--shards", "16", "--cache-size", "512MiB", "--offices", 2, "--rtt", "20ms")
