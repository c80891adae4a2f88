"""An editor that keeps its previous version under a name without a companion rule cannot save its open document in an outage within the term.

With --control the names are AutoCAD's.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as

NAMES = [("plan.dwg", "plan.bak")] if IS_CONTROL else [("part.3dm", "part.3dm.bak"), ("notes.txt", "notes.txt~")]


def save_with_backup(path, backup_path, content):
    write_file(path + ".tmp", content)
    os.rename(path, backup_path)
    os.rename(path + ".tmp", path)


def check_save(cluster):
    os.mkdir(cluster.get_path(1, "site"))
    os.chmod(cluster.get_path(1, "site"), 0o777)
    for document, backup in NAMES:
        call_as(BOB_UID, write_file, cluster.get_path(1, f"site/{document}"), b"first")
        call_as(BOB_UID, save_with_backup, cluster.get_path(1, f"site/{document}"), cluster.get_path(1, f"site/{backup}"), b"second")
    cluster.wait_committed()
    os.listdir(cluster.get_path(0, "site"))
    editor = Program(ALICE_UID)
    for document, _ in NAMES:
        editor.call(os.read, editor.call(os.open, cluster.get_path(0, f"site/{document}"), os.O_RDWR), 99)
    cluster.cut_link(0)
    errors = {document: capture_error(editor.call, save_with_backup, cluster.get_path(0, f"site/{document}"), cluster.get_path(0, f"site/{backup}"), b"third") for document, backup in NAMES}
    return [f"the save of the open, leased {document} fails with {error}" for document, error in errors.items() if error]


run_scenario(check_save)
