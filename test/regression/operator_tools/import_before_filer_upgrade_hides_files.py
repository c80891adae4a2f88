"""Between the upgrade of the hub and that of the first filer, `import` makes a file with a micro sign unreadable in every office.

The manual advises to run the new hub for some days first, and allows imports meanwhile. The final pass of an unchanged source exits with 0.
The earlier program is 0.5.0. With --control the name has no letter whose folding has changed.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import format_result, run_process
from harness.releases import build_release

NAME = "mesh 5um.dwg" if IS_CONTROL else "mesh 5\u00b5m.dwg"
PRESENT_PROGRAM = os.path.abspath(os.environ["LEASEFS"])
os.environ["LEASEFS"] = build_release("c2f7336e")


def check_import(cluster):
    source = cluster.work_directory / "source"
    source.mkdir()
    write_file(source / NAME, b"drawing")
    cluster.run_on_node("hub0", "import", source)
    cluster.wait_committed()
    print("after the first pass:", os.listdir(cluster.get_mount(0)), read_file(cluster.get_path(0, NAME)))
    cluster.run_dev("kill", "hub0")
    (cluster.get_config_path("hub0").parent / "leasefs").symlink_to(PRESENT_PROGRAM)
    cluster.run_dev("start", "hub0")
    result = run_process([PRESENT_PROGRAM, "import", source, "--delete", "--config", cluster.get_config_path("hub0")], check=False)
    print("final pass:", format_result(result))
    cluster.wait_committed()
    contents = [capture_error(read_file, cluster.get_path(office, NAME)) for office in (0, 1)]
    print("after the final pass:", os.listdir(cluster.get_mount(0)), contents)
    return [f"office{office} reads {content!r}, expected b'drawing'" for office, content in enumerate(contents) if content != b"drawing"]


run_scenario(check_import, "--rtt", "10ms")
