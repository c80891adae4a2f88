"""An export lists only names that an office has moved, not documents that were saved (docs/migration.md, Export).

During the export an SMB user saves one document as Word does, and one as AutoCAD does: the document is renamed away, and the
temporary file gets its name. With --control the temporary file is renamed over the document.
"""

import signal
import subprocess
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import read_tree, write_file

DEEP_PATH = "work/" + "d/" * 150  # the export reaches it late, as in a large tree
SAVES = {"report.docx": ("~WRD0001.tmp", "~WRL0002.tmp"), "plan.dwg": ("sav1A2B.tmp", "plan.bak")}


def save_document(session, name, temporary_name, backup_name):
    with session.open_file(name) as document:
        content = document.read_all()
        session.write_file(temporary_name, content + b"edit\n")
    if not IS_CONTROL:
        session.rename_file(name, backup_name, replace_if_exists=True)
    session.rename_file(temporary_name, name, replace_if_exists=True)
    if not IS_CONTROL and backup_name.endswith(".tmp"):
        session.delete_file(backup_name)


def check_export(cluster):
    source, destination = cluster.work_directory / "source", cluster.work_directory / "export"
    (source / DEEP_PATH).mkdir(parents=True)
    for name in (*SAVES, "plan.bak"):
        write_file(source / name, b"base\n")
    cluster.run_on_node("hub0", "import", source)
    cluster.wait_committed()
    for name in (*SAVES, "plan.bak"):
        (cluster.get_mount(0) / name).chmod(0o666)
    cluster.wait_committed()
    session = cluster.connect_user(0, "alice")
    export = subprocess.Popen([cluster.binary, "export", destination, "--config", cluster.get_config_path("hub0")],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        require_condition(wait_until((destination / "work/d/d").exists, 30, 0.0002), "the export has not started")
        export.send_signal(signal.SIGSTOP)
        require_condition(not (destination / DEEP_PATH).exists(), "the export was paused too late")
        for name, (temporary_name, backup_name) in SAVES.items():
            save_document(session, name, temporary_name, backup_name)
        time.sleep(2)
        cluster.wait_committed()
    finally:
        export.send_signal(signal.SIGCONT)
    output = export.communicate(timeout=60)[0]
    print(f"export: exit status {export.returncode}: {output.strip()}")
    print("exported:", {name: content for name, content in read_tree(destination).items() if content})
    violations = [f"the export lists {name}, which was only saved" for name in SAVES if name in output]
    return violations + ([f"the export exits with {export.returncode}"] if export.returncode else [])


run_scenario(check_export, "--smb")
