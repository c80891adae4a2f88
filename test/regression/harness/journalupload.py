"""A takeover while the journal of a saved database is only on the failed primary."""

import os
import time

from harness.checks import IS_CONTROL
from harness.files import write_file
from harness.processes import ALICE_UID, Program, call_as


def check_takeover(cluster, standby_fault, is_wrong):
    """standby_fault is a `leasefs dev` command. Returns is_wrong(cluster, title) once both filers run again."""
    call_as(ALICE_UID, write_file, cluster.get_path(0, "roads.gpkg"), b"old")
    cluster.wait_committed()
    office = cluster.get_office_status(0)
    cluster.run_command("dev", "link", "office0", "--link-rate", "1Gbit" if IS_CONTROL else "2Mbit")
    editor = Program(ALICE_UID)
    database = editor.call(os.open, cluster.get_path(0, "roads.gpkg"), os.O_RDWR)
    editor.call(os.pread, database, 100, 0)
    journal = editor.call(os.open, cluster.get_path(0, "roads.gpkg-wal"), os.O_RDWR | os.O_CREAT, 0o666)
    editor.call(os.write, journal, b"wal" + os.urandom(16 << 20))
    editor.call(os.fsync, journal)
    cluster.run_command("dev", standby_fault, office["standby"])
    time.sleep(6 if IS_CONTROL else 2)
    editor.call(os.pwrite, database, b"new", 0)
    editor.call(os.fsync, database)
    cluster.run_command("dev", "kill", office["primary"])
    cluster.run_command("dev", "link", "office0", "--link-rate", "1Gbit", "--no-wait")
    cluster.run_command("dev", "start", office["standby"], "--no-wait")
    cluster.wait_serving(0, office["primary"])
    time.sleep(8)
    cluster.wait_committed()
    is_wrong(cluster, "one filer")
    cluster.run_command("dev", "start", office["primary"])
    cluster.wait_paired(0)
    time.sleep(8)
    cluster.wait_committed()
    print("hidden copies:", list(cluster.read_hidden_copies(1)))
    return is_wrong(cluster, "both filers")
