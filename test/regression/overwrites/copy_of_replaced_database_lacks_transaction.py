"""Bob replaces a database in WAL mode whose last transaction has not reached the hub, and Alice's connection then commits another.

The copy of the replaced database must have every transaction before the replacement. With --control Alice commits no further one.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.databasesteps import QUERY
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def save_by_rename(path, content):
    write_file(f"{path}1.tmp", content)
    os.rename(f"{path}1.tmp", path)


def check_replacement(cluster, replace_file):
    os.mkdir(directory := cluster.get_path(0, replace_file.__name__), 0o777)
    call_as(0, create_database, path := f"{directory}/parts.db")
    os.chmod(path, 0o666)
    content, alice = read_file(path), Program(ALICE_UID)
    alice.call(open_database, path)
    alice.call(execute_statement, UPDATE_ALL_ROWS)
    cluster.wait_committed()
    cluster.cut_link(0)
    alice.call(execute_statement, UPDATE_ALL_ROWS)
    call_as(BOB_UID, replace_file, path, content + bytes(4096))
    if not IS_CONTROL:
        alice.call(execute_statement, UPDATE_ALL_ROWS)
    alice.call(close_database)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    (local_directory := cluster.work_directory / replace_file.__name__).mkdir()
    for conflict in cluster.list_conflicts(directory):
        (local_directory / os.path.basename(conflict["copy_path"])).write_bytes(read_file(cluster.get_path(1, conflict["copy_path"])))
    rows_by_name = {copy.name: execute_once(copy, QUERY) for copy in local_directory.glob("*.db")}
    return [f"{replace_file.__name__}: no copy has revision 2: {rows_by_name}"] * ([(2, ROW_COUNT)] not in rows_by_name.values())


def check_replacements(cluster):
    os.umask(0)
    return check_replacement(cluster, write_file) + check_replacement(cluster, save_by_rename)


run_scenario(check_replacements)
