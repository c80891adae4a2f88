"""A checkpoint of a leftover SQLite log must keep as a visible copy a database that another office has since renamed over the file.

With --control the database is not replaced, and there must be no visible copy.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.files import read_file, write_file
from harness.processes import Program, call_as


def check_copies(cluster):
    paths, other_path, writer = [cluster.get_path(office, "parts.db") for office in (0, 1)], cluster.work_directory / "other.db", Program(0)
    create_database(other_path)
    execute_once(other_path, "update parts set revision = 777")
    call_as(0, create_database, paths[1])
    cluster.wait_committed()
    writer.call(open_database, paths[0])
    require_condition(writer.call(execute_statement, UPDATE_ALL_ROWS) == [], "the update has failed")
    writer.exit()  # The log remains.
    cluster.wait_committed()
    if not IS_CONTROL:
        call_as(0, write_file, paths[1] + ".new", read_file(other_path))
        call_as(0, os.rename, paths[1] + ".new", paths[1])
        cluster.wait_committed()
    call_as(0, execute_once, paths[0], "select revision from parts limit 1")
    cluster.wait_committed()
    copies = [read_file(cluster.get_path(0, conflict["copy_path"])) for conflict in cluster.list_conflicts() if not conflict["listed"]]
    return bool(copies) if IS_CONTROL else read_file(other_path) not in copies


run_scenario(check_copies)
