"""Restores a backup under all kinds of later work, and checks the rule of docs/recovery.md for a new epoch.

The tree equals the backup. Each uncommitted save is a conflict copy that only its author can read, beside the members of its set as she saw them.
"""

import contextlib
import os
import shutil
import sqlite3
import time
from pathlib import Path

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import Cluster
from harness.files import print_tree, save_through_descriptor
from harness.processes import ALICE_UID, BOB_UID, Program, run_process, run_shell

BEFORE_BACKUP = """mkdir -p map x.gdb/sub x.gdb/gone x.gdb/old hr; mkdir -m 700 bids
printf old | tee map/roads.shp map/roads.shx map/roads.dbf map/roads.qix map/roads.sbn x.gdb/table x.gdb/index x.gdb/stale \\
  x.gdb/sub/part x.gdb/gone/part x.gdb/old/part hr/pay.shp hr/pay.dbf first.txt second.txt renamed.txt deleted.txt
printf SECRET > bids/salaries.txt"""
COLLEAGUES_COMMITS = "rm map/roads.sbn; printf SECRET > map/roads.shx; mkdir -p x.gdb/new/deep; printf SECRET > x.gdb/new/deep/part"
OWN_COMMITS = """cat map/* x.gdb/new/deep/part; chmod 700 hr; rm -r map/roads.qix x.gdb/gone x.gdb/stale bids/salaries.txt; mv x.gdb/old x.gdb/moved
printf SECRET | tee map/roads.shp map/roads.dbf x.gdb/table x.gdb/index x.gdb/sub/part hr/pay.shp hr/pay.dbf
mv first.txt third.txt; mv second.txt first.txt; mkdir 'New folder'; sleep 1; mv 'New folder' bridge; printf SECRET > bridge/plan.txt"""
UNCOMMITTED = """printf +edit | tee -a map/roads.dbf bridge/plan.txt; printf SECRET+new > hr/new.txt
mv renamed.txt target.txt; rm deleted.txt; chmod 755 bids"""
OPEN_NAMES = ("x.gdb/table", "hr/pay.dbf")
EXPECTED_COPIES = {
    "map": {"roads.shp": b"SECRET", "roads.shx": b"SECRET", "roads.dbf": b"SECRET+edit"},
    "hr": {"pay.shp": b"SECRET", "pay.dbf": b"SECRET+open+again", "new.txt": b"SECRET+new"},
    "x": {"table": b"SECRET+open+again", "index": b"SECRET"},
    "sub": {"part": b"SECRET"},
    "old": {"part": b"old"},
}


def run_sql(path: Path, script: str, ending: str) -> None:
    program = f"import os, sqlite3; connection = sqlite3.connect({str(path)!r}); connection.executescript({script!r}); {ending}"
    run_process(["/usr/bin/python3", "-c", program], ALICE_UID)


def describe_tree(root: Path) -> dict[str, tuple[int, bytes | None]]:
    return {str(path.relative_to(root)): (path.stat().st_mode, None if path.is_dir() else path.read_bytes()) for path in root.rglob("*")}


def list_exposed_files(cluster: Cluster) -> list[str]:
    return [f"Bob reads {path} in office{office}" for office in (0, 1)
            for path in run_shell("grep -rls SECRET .", cluster.get_mount(office), BOB_UID, check=False).stdout.splitlines()]


def check_copies(cluster: Cluster, fails_over: bool) -> list[str]:
    roots = list(cluster.get_mount(1).glob("recovered*"))
    if len(roots) != 1:
        return [f"the share has {roots}, expected one directory of copies"]
    print_tree("copies", cluster.read_tree(1, roots[0].name))
    readable = set(run_shell("find . -type f -readable", roots[0], ALICE_UID).stdout.splitlines())
    violations = [f"Alice cannot read {path}" for path in roots[0].rglob("*") if path.is_file() and f"./{path.relative_to(roots[0])}" not in readable]
    copies = [(directory.name.partition(" (")[0], {path.name: path.read_bytes() for path in directory.iterdir()}) for directory in roots[0].iterdir()]
    for name, expected in EXPECTED_COPIES.items():
        if (name, {member: data.removesuffix(b"+again" * fails_over) for member, data in expected.items()}) not in copies:
            violations.append(f"no copy of {name} is {expected}")
    if not any(name.startswith("lost directory") and files == {"plan.txt": b"SECRET+edit"} for name, files in copies):
        violations.append("the save in the directory that the backup lacks has no copy")
    for database in list(roots[0].glob("*/site.db")) or [None]:
        if database is None or "acknowledged" not in read_values(cluster, database):
            violations.append("no copy of the database has the acknowledged transaction")
    listed = {conflict["copy_path"] for conflict in cluster.list_conflicts(office=1)}
    return violations + [f"{path} is no conflict" for path in roots[0].glob("*/*") if str(path.relative_to(roots[0].parent)) not in listed]


def read_values(cluster: Cluster, database: Path) -> list[object]:
    local_directory = shutil.copytree(database.parent, cluster.work_directory / "database")
    with contextlib.closing(sqlite3.connect(local_directory / database.name)) as connection:
        return [value for (value,) in connection.execute("SELECT value FROM readings")]


def check_new_epoch(cluster: Cluster, is_late: bool = False, fails_over: bool = False) -> list[str]:
    """With --control the hub is rebuilt from its own object store, and the saves must become the heads."""
    jobs = [cluster.get_mount(office) / "job" for office in (0, 1)]
    jobs[0].mkdir()
    os.chown(jobs[0], ALICE_UID, ALICE_UID)
    run_shell(BEFORE_BACKUP, jobs[0], ALICE_UID)
    run_sql(jobs[0] / "site.db", "PRAGMA journal_mode=WAL; CREATE TABLE readings(value)", "connection.close()")
    cluster.wait_committed()
    time.sleep(6)  # each hub node stores its record every 5 s
    backup_id, backup_tree = cluster.create_backup(), describe_tree(jobs[1])
    for job, script in ((jobs[1], COLLEAGUES_COMMITS), (jobs[0], OWN_COMMITS)):
        run_shell(script, job, ALICE_UID)
        cluster.wait_committed()
    run_sql(jobs[0] / "site.db", "INSERT INTO readings VALUES(randomblob(1000));" * 100, "connection.close()")
    run_shell("touch renamed.txt deleted.txt bids; ls -R", jobs[0], ALICE_UID)
    cluster.wait_committed()
    editor = Program(ALICE_UID)
    descriptors = [editor.call(os.open, jobs[0] / name, os.O_RDWR) for name in OPEN_NAMES]
    if is_late:
        cluster.run_dev("cut", "office0")
    cluster.stop_hub()
    time.sleep(6)  # the office notices the outage
    run_shell(UNCOMMITTED, jobs[0], ALICE_UID)
    run_sql(jobs[0] / "site.db", "PRAGMA synchronous=FULL; INSERT INTO readings VALUES('acknowledged')", "os._exit(0)")
    for descriptor in descriptors:
        editor.call(save_through_descriptor, descriptor, b"+open")
    if fails_over:
        cluster.restart_node(0, cluster.get_office_status(0)["primary"])
    if IS_CONTROL:
        cluster.rebuild_hub()
    else:
        cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    if is_late:
        cluster.wait_for_status(1, "connected", True, 90)
        cluster.heal_link(0)
    for office in (0, 1):
        cluster.wait_for_status(office, "connected", True)
    cluster.wait_committed()
    violations = [] if IS_CONTROL else list_exposed_files(cluster)
    for descriptor in [] if fails_over else descriptors:
        editor.call(save_through_descriptor, descriptor, b"+again")
    editor.exit()
    cluster.wait_committed()
    if IS_CONTROL:
        return ["the rebuilt hub lacks a save"] * ((jobs[1] / "map/roads.dbf").read_bytes() != b"SECRET+edit")
    wait_until(lambda: describe_tree(jobs[0]) == backup_tree, 60)
    for job in jobs:
        tree = describe_tree(job)
        violations += [f"{job / name} is {tree.get(name)}, expected {backup_tree.get(name)}" for name in tree | backup_tree if tree.get(name) != backup_tree.get(name)]
    violations += list_exposed_files(cluster) + check_copies(cluster, fails_over)
    if not wait_until(lambda: run_shell("printf later >> x.gdb/table", jobs[0], ALICE_UID, check=False).returncode == 0, 60, 1):
        violations.append("x.gdb/table cannot be edited in the new epoch")
    run_shell("printf +later >> map/roads.dbf; mkdir 'New folder'; printf later > 'New folder/plan.txt'", jobs[0], ALICE_UID)
    cluster.wait_committed()
    if (jobs[1] / "map/roads.dbf").read_bytes() != b"old+later" or os.listdir(jobs[1] / "New folder") != ["plan.txt"]:
        violations.append("an edit of the new epoch is not the head")
    return violations + ["fsck fails"] * (not cluster.try_on_hub("fsck"))
