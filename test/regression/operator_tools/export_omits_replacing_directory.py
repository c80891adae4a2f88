"""An export that lacks a name which an office has moved meanwhile lists it and fails (docs/migration.md, Export).

During the export, a user deletes issued/current and moves work/next into its place, moves a drawing over an exported one,
and saves two others. With --control, the directory and the drawing get new names.
"""

import os
import signal
import subprocess

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import write_file

DEPTH = 150
NEW_CONTENT = b"revision B"


def check_export(cluster):
    source, destination = cluster.work_directory / "source", cluster.work_directory / "export"
    work_path = "work/" + "d/" * DEPTH + "next"  # the export reaches it late, as in a large tree
    for path in ("issued/current", work_path):
        (source / path).mkdir(parents=True)
    write_file(source / "issued/current/deck-A.dwg", b"revision A")
    write_file(source / work_path / "deck-B.dwg", NEW_CONTENT)
    for name in ("replaced.dwg", "saved.dwg", "overwritten.dwg"):
        write_file(source / "issued" / name, b"revision A")
    write_file((source / work_path).with_name("moved.dwg"), b"moved")
    cluster.run_on_node("hub0", "import", source)
    cluster.wait_committed()
    mount = cluster.get_mount(0)
    export = subprocess.Popen([cluster.binary, "export", destination, "--config", cluster.get_config_path("hub0")],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        require_condition(wait_until((destination / "issued/current").exists, 30, 0.0002), "the export has not started")
        export.send_signal(signal.SIGSTOP)
        require_condition(not (destination / work_path).parent.exists(), "the export was paused too late")
        os.remove(mount / "issued/current/deck-A.dwg")
        os.rmdir(mount / "issued/current")
        os.rename(mount / work_path, mount / "issued" / ("new" if IS_CONTROL else "current"))
        os.rename((mount / work_path).with_name("moved.dwg"), mount / "issued" / ("new.dwg" if IS_CONTROL else "replaced.dwg"))
        write_file(mount / "issued/saved.tmp", NEW_CONTENT)
        os.rename(mount / "issued/saved.tmp", mount / "issued/saved.dwg")
        write_file(mount / "issued/overwritten.dwg", NEW_CONTENT)
        cluster.wait_committed()
    finally:
        export.send_signal(signal.SIGCONT)
    output = export.communicate(timeout=60)[0]
    print(f"export: exit status {export.returncode}: {output.strip()}")
    violations = ["the export exits with 0"] if export.returncode == 0 else []
    violations += [f"the export lacks {name} and does not list it" for name in (("new", "new.dwg") if IS_CONTROL else ("current", "replaced.dwg"))
                   if f"issued/{name}" not in output]
    return violations + [f"the export lists {name}, which was only saved" for name in ("saved.dwg", "overwritten.dwg") if name in output]


run_scenario(check_export, *RECOVERY_FLAGS)
