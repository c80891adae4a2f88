"""A program that keeps a SQLite database open, and edits and deletes the unrelated file site/job.txt."""

import os
import sqlite3

from harness.checks import IS_CONTROL
from harness.files import write_file
from harness.processes import ALICE_UID, Program, call_as

connections = []


def process_job(database_path, job_path):
    connections.append(connection := sqlite3.connect(database_path, isolation_level=None))
    connection.execute("PRAGMA journal_mode=PERSIST")
    with open(job_path, "r+b") as file:
        job = file.read()
        file.write(b" done")
    connection.execute("INSERT INTO jobs VALUES (?)", (job,))
    os.unlink(job_path)


def create_job_table(database_path):
    connection = sqlite3.connect(database_path, isolation_level=None)
    connection.execute("CREATE TABLE jobs (job)")
    connection.close()


def run_job(cluster):
    """Returns the running program. With --control its database is in another directory."""
    for name in ("site", "other"):
        os.mkdir(cluster.get_path(0, name))
        os.chmod(cluster.get_path(0, name), 0o777)
    database_path = cluster.get_path(0, "other/index.db" if IS_CONTROL else "site/index.db")
    call_as(ALICE_UID, create_job_table, database_path)
    call_as(ALICE_UID, write_file, cluster.get_path(0, "site/job.txt"), b"job")
    cluster.wait_committed()
    program = Program(ALICE_UID)
    program.call(process_job, database_path, cluster.get_path(0, "site/job.txt"))
    return program
