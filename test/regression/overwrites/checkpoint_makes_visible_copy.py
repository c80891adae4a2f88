"""Two offices that use a SQLite database in WAL mode in turn, or restore it, must get no visible conflict copy.

In each turn one process updates all rows. Another closes last, so its checkpoint overwrites pages that it has not read.
A log that is older than the database must still make a visible copy. With --control the writer closes last.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_once, execute_statement, open_database
from harness.files import mark_time, read_file, write_file
from harness.processes import Program, call_as


def update_rows(path):
    writer = Program(0)
    writer.call(open_database, path)
    require_condition(writer.call(execute_statement, UPDATE_ALL_ROWS) == [], f"the update of {path} has failed")
    return writer


def run_turn(cluster, office, reader):
    path = cluster.get_path(office, "project/parts.db")
    reader.call(open_database, path)
    reader.call(execute_statement, "select revision from parts limit 1")
    writer = update_rows(path)
    for program in (reader, writer) if IS_CONTROL else (writer, reader):
        program.call(close_database)
    writer.exit()
    cluster.wait_committed()


def list_copies(cluster):
    return [name for name in os.listdir(cluster.get_path(0, "project")) if "(conflict" in name]


def check_turns(cluster):
    os.mkdir(cluster.get_path(0, "project"))
    path, readers = cluster.get_path(0, "project/parts.db"), [Program(0), Program(0)]
    call_as(0, create_database, path)
    cluster.wait_committed()
    instant = mark_time()
    for office in (1, 0, 1, 0):
        run_turn(cluster, office, readers[office])
    for office in (0, 1):
        cluster.run_program("restore", cluster.get_path(0, "project"), "--at", instant.isoformat())
        cluster.wait_committed()
        run_turn(cluster, office, readers[office])
    if copy_names := list_copies(cluster):
        return [f"visible copies: {copy_names}"]

    update_rows(path).exit()  # The log remains.
    cluster.wait_committed()
    other_path = cluster.work_directory / "other.db"
    create_database(other_path)
    call_as(0, write_file, cluster.get_path(1, "project/parts.db"), read_file(other_path))
    cluster.wait_committed()
    call_as(0, execute_once, path, "select revision from parts limit 1")
    cluster.wait_committed()
    copies = [read_file(cluster.get_path(0, f"project/{name}")) for name in list_copies(cluster)]
    return [] if read_file(other_path) in copies else ["an older log has overwritten the database without a visible copy"]


run_scenario(check_turns)
