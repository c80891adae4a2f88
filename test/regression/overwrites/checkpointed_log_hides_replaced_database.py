"""A checkpointed SQLite log that was left behind must not overwrite a database that has since been replaced without a visible copy.

office1 creates and replaces the database, and office0 leaves the log. With --control the database is not replaced, and there must be no copy.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.files import read_file, write_file
from harness.processes import Program, call_as


def load_and_replace(path, contents):
    read_file(path)
    write_file(path, contents)


def check_copies(cluster):
    path, other_path, writer = cluster.get_path(0, "parts.db"), cluster.work_directory / "other.db", Program(0)
    call_as(0, create_database, cluster.get_path(1, "parts.db"))
    cluster.wait_committed()
    writer.call(open_database, path)
    require_condition(writer.call(execute_statement, UPDATE_ALL_ROWS) == [], "the update has failed")
    writer.call(execute_statement, "pragma wal_checkpoint")
    writer.exit()
    cluster.wait_committed()
    create_database(other_path)
    if not IS_CONTROL:
        call_as(0, load_and_replace, cluster.get_path(1, "parts.db"), read_file(other_path))
        cluster.wait_committed()
    call_as(0, execute_once, path, "select revision from parts limit 1")
    cluster.wait_committed()
    copies = [read_file(cluster.get_path(0, name)) for name in os.listdir(cluster.get_path(0)) if "(conflict" in name]
    return bool(copies) if IS_CONTROL else read_file(other_path) not in copies


run_scenario(check_copies)
