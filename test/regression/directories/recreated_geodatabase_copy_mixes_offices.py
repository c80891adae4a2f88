"""Two offices export a geodatabase of one name in an outage. The cut-off one exports twice, and its conflict copy gets the other's tables.

There is also a second, empty copy. With --control it exports once.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_copy(cluster):
    def export_tables(office, text, names):
        run_shell(f"rm -rf x.gdb; mkdir x.gdb; for name in {names}; do echo {text} > x.gdb/$name.gdbtable; done", cluster.get_path(office, "job"))

    run_shell("mkdir job", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    if not IS_CONTROL:
        export_tables(0, "first", "a1 a2")
    export_tables(0, "second", "a1 a3")
    cluster.wait_for_regrant()
    export_tables(1, "foreign", "a1 a4")
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "job"))
    return [f"{path} is the other office's" for path, content in tree.items() if "(conflict" in path and content == b"foreign\n"]


run_scenario(check_copy, "--lease-term", "8s")
