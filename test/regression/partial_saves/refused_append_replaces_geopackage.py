"""Bob runs `ogr2ogr -append` on a GeoPackage that Alice is editing in another office. She commits and closes it 2 s later. There is no fault.

His write-open gets EACCES, and SQLite waits for the lock on a read-only descriptor. After her commit that lock fails with ESTALE. ogr2ogr takes the
GeoPackage for absent, deletes it, creates a new one with only his features, and exits with 0. All other features are only in a conflict copy.
With --control both work in one office, where his append fails with "database is locked" and the file stays.
"""

import os
import subprocess
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.geopackage import count_features, get_append_command, write_source
from harness.processes import ALICE_UID, BOB_UID, run_process

TRANSACTION = "BEGIN IMMEDIATE; UPDATE gpkg_contents SET description = 'checked'; SELECT 'ready';\n"


def check_append(cluster):
    alice_path, bob_path = (cluster.get_path(office, "site.gpkg") for office in (0, 0 if IS_CONTROL else 1))
    run_process(get_append_command(alice_path, write_source(cluster, "survey", 300)), ALICE_UID)
    run_process(["chmod", "666", alice_path], ALICE_UID)
    cluster.wait_committed()
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "cwd": "/"}
    alice = subprocess.Popen(["sqlite3", "-init", "/dev/null", "-cmd", ".timeout 5000", alice_path], user=ALICE_UID, group=ALICE_UID, bufsize=1, **options)
    alice.stdin.write(TRANSACTION)
    require_condition(any("ready" in line for line in alice.stdout), "the transaction has not begun")
    bob = subprocess.Popen(get_append_command(bob_path, write_source(cluster, "added", 5)), user=BOB_UID, group=BOB_UID, **options)
    time.sleep(2)
    print("sqlite3:", alice.communicate("COMMIT;\n", 30)[0])
    print("ogr2ogr:", bob.communicate(timeout=60)[0], "exit status", bob.returncode)
    cluster.wait_committed()
    print("files:", os.listdir(cluster.get_mount(0)))
    counts = count_features(alice_path)
    return [] if counts.get("survey") == 300 else [f"site.gpkg has {counts}, expected its 300 committed features too"]


run_scenario(check_append)
