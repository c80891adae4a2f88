"""The restore of a backup beside edited file sets whose commit is in flight."""

import time

from harness.checks import require_condition, wait_until
from harness.files import edit_file, print_tree, read_file
from harness.processes import BOB_UID, run_shell, try_call_as

EDITED_PATHS = ["plain/r.dbf", "renamed/s.dbf", "tree/g.gdb/r.dbf"]


def check_file_sets(cluster, is_late):
    mount = cluster.get_mount(0)
    members = "plain/r.dbf plain/r.shp renamed/r.dbf renamed/r.shp tree/g.gdb/r.dbf tree/g.gdb/sub/r.shp"
    indexes = "plain/r.qix renamed/r.qix tree/g.gdb/r.qix"
    run_shell(f"mkdir -p plain renamed tree/g.gdb/sub; for name in {members} {indexes}; do printf v1 > $name; done", mount)
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    run_shell(f"chmod 700 plain renamed tree; rm {indexes}; for name in {members}; do printf v2 > $name; done", mount)
    run_shell("cd renamed; mv r.dbf s.dbf; mv r.shp s.shp", mount)
    cluster.wait_committed()
    cluster.read_tree(0)
    for path in EDITED_PATHS:
        edit_file(mount / path, b"+unconfirmed")
    cluster.wait_committed()
    cluster.run_dev("cut", "office0")
    for path in EDITED_PATHS:
        edit_file(mount / path, b"+uncommitted")
    cluster.stop_hub()
    if not is_late:
        cluster.run_dev("heal", "office0", "--no-wait")
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 4)
    cluster.heal_link(0)
    cluster.wait_committed()
    time.sleep(2)
    print_tree("office1", tree := cluster.read_tree(1))
    files = {path: content for path, content in tree.items() if isinstance(content, bytes) and ".gdb/r (conflict" not in path}
    sets = {}
    for path, content in files.items():
        stem = path.replace("/sub (", "/g (").replace(")/r.shp", ").gdb/r.shp") if "/sub (" in path else path
        sets.setdefault(stem.partition(".gdb/")[0] if ".gdb/" in stem else stem[:-4], {})[path[-3:]] = content
    expected = {"dbf": b"v2+unconfirmed+uncommitted", "shp": b"v2"}
    problems = [f"Bob reads {path}" for path in files if b"v2" in files[path] and try_call_as(BOB_UID, read_file, cluster.get_path(1, path)) != "EACCES"]
    problems += [f"{stem} has {state}" for stem, state in sets.items() if state not in (expected, dict.fromkeys(("dbf", "shp", "qix"), b"v1"))]
    saved_count = list(sets.values()).count(expected)
    return problems or saved_count != len(EDITED_PATHS) and [f"{saved_count} sets have their last save"]
