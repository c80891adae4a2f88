"""A program copies a file over a database in WAL mode, and connections change or delete the log before it closes that file.

The copy of the replaced database must have every transaction from before the overwrite. With --control nobody uses the database meanwhile,
and another user overwrites it.
"""

import contextlib
import os
import sqlite3

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import ROW_COUNT, UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.databasesteps import QUERY
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as


def query_database(path):
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            return connection.execute(QUERY).fetchall()
    except sqlite3.DatabaseError as error:
        return str(error)


def connect_while_empty(path, alice, write_contents):
    alice.call(query_database, path)
    require_condition(not os.path.exists(f"{path}-wal"), "SQLite has not deleted the log of the empty database")
    write_contents()


def commit_to_new_log(path, alice, write_contents):
    connect_while_empty(path, alice, write_contents)
    alice.process.kill()
    alice.process.join()
    (later := Program(ALICE_UID)).call(open_database, path)
    later.call(execute_statement, "update parts set revision = 7")


def checkpoint_and_close(path, alice, write_contents):
    write_contents()
    alice.call(close_database)
    require_condition(not os.path.exists(f"{path}-wal"), "SQLite has not deleted the log after its checkpoint")


def stay_idle(_path, _alice, write_contents):
    write_contents()


def prepare_database(cluster, name):
    """Returns the path of a database. Its name has a digit, so its new log counts as a temporary file."""
    os.mkdir(cluster.get_path(0, name), 0o777)
    call_as(0, create_database, path := cluster.get_path(0, f"{name}/parts2.db"))
    os.chmod(path, 0o666)
    return path


def overwrite_database(path, uid, use_database):
    content, alice = read_file(path), Program(ALICE_UID)
    alice.call(open_database, path)
    for _ in range(2):
        alice.call(execute_statement, UPDATE_ALL_ROWS)
    descriptor = (copier := Program(uid)).call(os.open, path, os.O_WRONLY | os.O_TRUNC)
    use_database(path, alice, lambda: copier.call(os.write, descriptor, content + bytes(4096)))
    copier.call(os.close, descriptor)


def check_copies(cluster, name):
    (local_directory := cluster.work_directory / name).mkdir()
    for conflict in cluster.list_conflicts(cluster.get_path(0, name)):
        (local_directory / os.path.basename(conflict["copy_path"])).write_bytes(read_file(cluster.get_path(1, conflict["copy_path"])))
    rows_by_name = {copy.name: query_database(copy) for copy in local_directory.glob("*.db")}
    return [f"{name}: no copy has revision 2: {rows_by_name}"] * ([(2, ROW_COUNT)] not in rows_by_name.values())


def check_overwrites(cluster):
    os.umask(0)
    cases = [(uid, use) for uid in (BOB_UID, ALICE_UID) for use in (stay_idle, connect_while_empty, commit_to_new_log, checkpoint_and_close)]
    cases, names = cases[:1] if IS_CONTROL else cases, []
    for link_state in ("connected", "cut"):
        names += (new_names := [f"{link_state}-{uid}-{use.__name__}" for uid, use in cases])
        paths = [prepare_database(cluster, name) for name in new_names]
        cluster.wait_committed()
        if link_state == "cut":
            cluster.cut_link(0)
        for path, case in zip(paths, cases):
            overwrite_database(path, *case)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    return [violation for name in names for violation in check_copies(cluster, name)]


run_scenario(check_overwrites)
