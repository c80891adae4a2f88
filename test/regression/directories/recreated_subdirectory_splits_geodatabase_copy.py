"""In the conflict copy of a document directory, a subdirectory that was made, removed and made again gets a conflict name.

The copy has an empty `index`, and its files in `index (conflict, ...)`. With --control the subdirectory is made once.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell

SAVE = "rm -rf index; mkdir index; echo own > index/part; echo own > a1.gdbtable"


def check_copy(cluster):
    run_shell("mkdir -p job/x.gdb; echo base > job/x.gdb/a1.gdbtable", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(SAVE if IS_CONTROL else f"{SAVE}; {SAVE}", cluster.get_path(0, "job/x.gdb"))
    cluster.wait_for_regrant()
    run_shell("echo foreign > a1.gdbtable", cluster.get_path(1, "job/x.gdb"))
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "job"))
    return ["the copy lacks index/part"] * (not any(path.endswith(".gdb/index/part") for path in tree))


run_scenario(check_copy, "--lease-term", "12s")
