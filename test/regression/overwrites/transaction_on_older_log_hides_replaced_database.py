"""A checkpoint of a log that is older than its database must make a visible copy, also after a further transaction on that log.

A program leaves a log in office0, and office1 copies another database over the file. A second program in office0 changes one row and
leaves the log too. A third makes the checkpoint. With --control the second program does not run. With --touch it only sets the log's times.
"""

import os
import sys

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once, execute_statement, open_database
from harness.files import read_file, write_file
from harness.processes import Program, call_as


def execute_without_checkpoint(path, statement):
    writer = Program(0)
    writer.call(open_database, path)
    require_condition(writer.call(execute_statement, statement) == [], f"{statement!r} has failed")
    writer.exit()


def check_copy(cluster):
    paths, other_path = [cluster.get_path(office, "parts.db") for office in (0, 1)], cluster.work_directory / "other.db"
    create_database(other_path)
    execute_once(other_path, "update parts set revision = 777")
    call_as(0, create_database, paths[1])
    cluster.wait_committed()
    execute_without_checkpoint(paths[0], UPDATE_ALL_ROWS)
    cluster.wait_committed()
    call_as(0, write_file, paths[1], read_file(other_path))
    cluster.wait_committed()
    if "--touch" in sys.argv:
        os.utime(paths[0] + "-wal")
    elif not IS_CONTROL:
        execute_without_checkpoint(paths[0], "update parts set revision = 5 where rowid = 1")
    cluster.wait_committed()
    print("last row:", call_as(0, execute_once, paths[0], "select revision from parts where rowid = 60"))
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    print("files:", list(tree))
    return read_file(other_path) not in tree.values()


run_scenario(check_copy)
