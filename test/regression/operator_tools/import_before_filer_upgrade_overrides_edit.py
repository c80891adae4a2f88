"""An import between the upgrade of the hub and that of the first filer overrides an office's committed save, and exits with 0.

The name has a micro sign. Once the filers are upgraded it has the source's outdated contents, and the save is under another spelling.
The earlier program is 0.5.0. With --control the name has no letter whose folding has changed.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file, write_file
from harness.processes import format_result, run_process
from harness.releases import build_release

NAME = "mesh 5um.dwg" if IS_CONTROL else "mesh 5\u00b5m.dwg"
PRESENT_PROGRAM = os.path.abspath(os.environ["LEASEFS"])
os.environ["LEASEFS"] = build_release("c2f7336e")


def upgrade_node(cluster, node):
    cluster.run_dev("kill", node)
    (cluster.get_config_path(node).parent / "leasefs").symlink_to(PRESENT_PROGRAM)
    cluster.run_dev("start", node)


def check_import(cluster):
    source = cluster.work_directory / "source"
    source.mkdir()
    write_file(source / NAME, b"source")
    cluster.run_on_node("hub0", "import", source)
    cluster.wait_committed()
    edit_file(cluster.get_path(0, NAME), b"+edit")
    cluster.run_in_office(0, "drain")
    upgrade_node(cluster, "hub0")
    result = run_process([PRESENT_PROGRAM, "import", source, "--config", cluster.get_config_path("hub0")], check=False)
    print("second pass:", format_result(result))
    status = cluster.get_office_status(0)
    for node in (status["standby"], status["primary"]):
        upgrade_node(cluster, node)
        cluster.wait_paired(0)
    cluster.wait_serving(0)
    cluster.wait_committed()
    print("share:", ascii(cluster.read_tree(0)), "conflicts:", cluster.list_conflicts())
    loaded = edit_file(cluster.get_path(0, NAME), b"")
    return [] if loaded == b"source+edit" else [f"a write-open loads {loaded!r}, expected b'source+edit'"]


run_scenario(check_import, "--rtt", "10ms", "--offices", "1")
