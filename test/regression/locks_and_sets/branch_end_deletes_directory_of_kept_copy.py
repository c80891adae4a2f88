"""`conflicts resolve --keep copy` installs a *.gdb with an empty subdirectory. The end of its editor's branch deletes that subdirectory.

With --control the editor exits before the resolution.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.project import find_copy
from harness.rejected_documents import reject_with_new_directory


def check_resolution(cluster):
    editor = reject_with_new_directory(cluster)
    if IS_CONTROL:
        editor.exit()
    time.sleep(5)
    cluster.run_in_office(1, "conflicts", "resolve", f"/{find_copy(cluster)}/table", "--keep", "copy")
    cluster.wait_committed()
    expected = {"x.gdb/": None, "x.gdb/index/": None, "x.gdb/table": b"base+alice"}
    print_tree("after the resolution", tree := cluster.read_tree(1, "project"))
    require_condition(tree == expected, f"the resolution has left {tree}, expected {expected}")
    if not IS_CONTROL:
        editor.exit()
    time.sleep(6)
    cluster.wait_committed()
    print_tree("after the editor's exit", tree := cluster.read_tree(1, "project"))
    print(cluster.run_in_office(1, "conflicts", "list").stdout)
    return [f"project has {list(tree)}, expected {list(expected)}"] * (tree != expected)


run_scenario(check_resolution, "--lease-term", "8s")
