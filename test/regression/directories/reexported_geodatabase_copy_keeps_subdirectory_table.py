"""The conflict copy of a geodatabase that was removed and exported anew in an outage has a table from a subdirectory of the removed one.

With --control the files are removed, and the directories stay.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell

EXPORT = "mkdir -p x.gdb/tiles; for name in {}; do echo {} > x.gdb/$name.gdbtable; done"


def check_copy(cluster):
    run_shell("mkdir job; cd job; " + EXPORT.format("a1 tiles/a2", "base"), cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(f"find x.gdb {'-type f' * IS_CONTROL} -delete; " + EXPORT.format("a1 tiles/a3", "own"), cluster.get_path(0, "job"))
    cluster.wait_for_regrant()
    run_shell(EXPORT.format("a1", "foreign"), cluster.get_path(1, "job"))
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "job"))
    require_condition(any("(conflict" in path for path in tree), "there is no conflict copy")
    return [f"{path} had been removed" for path, content in tree.items() if "(conflict" in path and content == b"base\n"]


run_scenario(check_copy, "--lease-term", "20s")
