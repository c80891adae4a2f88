"""An export that lacks a file which an office has moved meanwhile lists it and fails (docs/migration.md, Export).

During the export a file is moved over an exported one, and then saved by rename. With --control it is not saved.
"""

import signal
import subprocess

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import contains_text, read_tree, write_file
from harness.processes import run_shell

DEEP_PATH = "work/" + "d/" * 150  # the export reaches it late, as in a large tree


def check_export(cluster):
    source, destination = cluster.work_directory / "source", cluster.work_directory / "export"
    (source / DEEP_PATH).mkdir(parents=True)
    write_file(source / "issued.txt", b"revision A\n")
    write_file(source / DEEP_PATH / "next.txt", b"revision B draft\n")
    cluster.run_on_node("hub0", "import", source)
    cluster.wait_committed()
    export = subprocess.Popen([cluster.binary, "export", destination, "--config", cluster.get_config_path("hub0")],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        require_condition(wait_until((destination / "work/d/d").exists, 30, 0.0002), "the export has not started")
        export.send_signal(signal.SIGSTOP)
        require_condition(not (destination / DEEP_PATH).exists(), "the export was paused too late")
        run_shell(f"mv {DEEP_PATH}next.txt issued.txt", cluster.get_mount(0))
        if not IS_CONTROL:
            run_shell("sed -i s/draft/final/ issued.txt", cluster.get_mount(0))
        cluster.wait_committed()
    finally:
        export.send_signal(signal.SIGCONT)
    print(export.communicate(timeout=60)[0].strip())
    if export.returncode == 0 and not contains_text(read_tree(destination), b"revision B"):
        return ["the export succeeds, but has no version of revision B"]
    return []


run_scenario(check_export)
