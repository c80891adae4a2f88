"""After the restore of a backup, an uncommitted save commits as the head or as a conflict copy (O21, B2, B9).

A SQLite database in WAL mode grows after the backup. In an outage a program commits a transaction and exits without a
checkpoint. The office stays cut off during the restored hub's wait. With --control its link returns before that wait.
"""

import contextlib
import sqlite3
import sys
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.processes import run_process


def execute_script(path, script, closes_database=True):
    ending = "connection.close()" if closes_database else "os._exit(0)"
    run_process([sys.executable, "-c", f"import os, sqlite3; connection = sqlite3.connect({path!r}); connection.executescript({script!r}); {ending}"])


def has_transaction(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            rows = connection.execute("SELECT value FROM readings").fetchall()
        except sqlite3.DatabaseError as error:
            print(f"{path.name}: {error}")
            return False
    print(f"{path.name}: {len(rows)} rows")
    return ("acknowledged",) in rows


def check_database(cluster):
    path = cluster.get_path(0, "site.db")
    execute_script(path, "PRAGMA journal_mode=WAL; CREATE TABLE readings(value); INSERT INTO readings VALUES(1)")
    cluster.wait_committed()
    backup_id = cluster.create_backup()
    execute_script(path, "INSERT INTO readings VALUES(randomblob(1000));" * 100)
    cluster.wait_committed()
    time.sleep(12)  # the hub confirms that it has archived the commits
    cluster.cut_link(0)
    execute_script(path, "PRAGMA synchronous=FULL; INSERT INTO readings VALUES('acknowledged')", closes_database=False)
    cluster.stop_hub()
    if IS_CONTROL:
        cluster.wait_for_regrant()
        cluster.run_dev("heal", "office0", "--no-wait")
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 4)
    cluster.heal_link(0)
    cluster.wait_committed()
    conflicts = cluster.list_conflicts()
    print("files:", list(cluster.read_tree(1)), "conflicts:", [(conflict["copy_path"], conflict["applied"]) for conflict in conflicts])
    print(cluster.run_in_office(0, "status").stdout, cluster.run_in_office(1, "history", "/site.db").stdout)
    names = ["site.db", *(conflict["copy_path"] for conflict in conflicts if conflict["copy_path"].endswith(".db"))]
    return [] if any(has_transaction(cluster.get_mount(1) / name) for name in names) else ["no database or copy has the acknowledged transaction"]


run_scenario(check_database, *RECOVERY_FLAGS, "--lease-term", "20s")
