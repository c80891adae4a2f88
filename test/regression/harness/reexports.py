"""A geodatabase that a cut-off office removes and exports again, while another office changes it."""

from harness.checks import require_condition
from harness.files import print_tree
from harness.processes import run_shell

EXPORT = "mkdir -p x.gdb/{}; for name in {}; do echo {} > x.gdb/$name.gdbtable; done"


def check_reexported_copy(cluster, removal_script, subdirectory=""):
    """Returns the violations. subdirectory is empty or ends in a slash, and has the tables that only one of the exports makes."""
    run_shell("mkdir job; cd job; " + EXPORT.format(subdirectory, f"a1 {subdirectory}a2", "base"), cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(f"{removal_script}; " + EXPORT.format(subdirectory, f"a1 {subdirectory}a3", "own"), cluster.get_path(0, "job"))
    cluster.wait_for_regrant()
    run_shell(EXPORT.format(subdirectory, "a1", "foreign"), cluster.get_path(1, "job"))
    cluster.wait_committed()
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "job"))
    require_condition(any("(conflict" in path for path in tree), "there is no conflict copy")
    return [f"{path} had been removed" for path, content in tree.items() if "(conflict" in path and content == b"base\n"]
