"""A *.gdb that Alice keeps open in office0, whose saves go to a conflict copy because Bob has saved it in office1."""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.files import save_through_descriptor, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, format_result, run_shell
from harness.project import find_copy, run_and_commit


def open_and_cut_link(cluster):
    document, editor = cluster.get_path(0, "project/x.gdb"), Program(ALICE_UID)
    cluster.read_tree(0)
    descriptor = editor.call(os.open, f"{document}/table", os.O_RDWR)
    cluster.cut_link(0)
    return document, editor, descriptor


def overtake_and_heal_link(cluster, bob_script):
    cluster.wait_for_regrant()
    run_and_commit(cluster, 1, BOB_UID, bob_script)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()


def reject_with_new_directory(cluster):
    """Returns Alice's program. Her rejected save has made the directory "index"."""
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; printf base > x.gdb/table")
    document, editor, descriptor = open_and_cut_link(cluster)
    editor.call(os.mkdir, f"{document}/index")
    editor.call(save_through_descriptor, descriptor, b"+alice")
    overtake_and_heal_link(cluster, "printf +bob >> x.gdb/table")
    return editor


def reject_after_backup(cluster, bob_script):
    """Returns the backup's ID, the document's path, Alice's program and its descriptor of "table"."""
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -p x.gdb/sub; printf base | tee x.gdb/table x.gdb/index x.gdb/sub/part")
    backup_id = cluster.create_backup()
    document, editor, descriptor = open_and_cut_link(cluster)
    editor.call(save_through_descriptor, descriptor, b"+alice")
    editor.call(write_file, f"{document}/index", b"alice")
    overtake_and_heal_link(cluster, bob_script)
    return backup_id, document, editor, descriptor


def refuse_resolution(cluster, creation_script):
    """Keeps the copy while a member of the original is open. Returns the copy's path, and the original before and after."""
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, creation_script)
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("echo alice >> table", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/table")
    if not IS_CONTROL:
        run_and_commit(cluster, 1, BOB_UID, "rm -r x.gdb/index")
    copy_path, editor = find_copy(cluster), Program(BOB_UID)
    expected = cluster.read_tree(1, "project/x.gdb")
    editor.call(os.open, cluster.get_path(1, "project/x.gdb/table"), os.O_RDWR)
    result = cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", check=False)
    editor.exit()
    require_condition("in use by" in format_result(result), f"expected a refusal for the open member, got {format_result(result)}")
    cluster.wait_committed()
    return copy_path, expected, cluster.read_tree(1, "project/x.gdb")


def replace_hub(cluster, backup_id):
    """Restores the backup, or with --control rebuilds the hub from its own object store."""
    time.sleep(7)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    if IS_CONTROL:
        cluster.rebuild_hub()
    else:
        cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
