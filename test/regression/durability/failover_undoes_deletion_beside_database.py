"""A program that has a SQLite database open edits and deletes an unrelated file beside it. A failover 4 s later undoes the deletion.

With --control the database is in another directory.
"""

import os
import sqlite3
import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, Program, call_as, try_call_as

connections = []


def process_job(database_path, job_path):
    connections.append(connection := sqlite3.connect(database_path, isolation_level=None))
    connection.execute("PRAGMA journal_mode=PERSIST")
    with open(job_path, "r+b") as file:
        job = file.read()
        file.write(b" done")
    connection.execute("INSERT INTO jobs VALUES (?)", (job,))
    os.unlink(job_path)


def create_database(database_path):
    connection = sqlite3.connect(database_path, isolation_level=None)
    connection.execute("CREATE TABLE jobs (job)")
    connection.close()


def check_deletion(cluster):
    for name in ("site", "other"):
        os.mkdir(cluster.get_path(0, name))
        os.chmod(cluster.get_path(0, name), 0o777)
    database_path = cluster.get_path(0, "other/index.db" if IS_CONTROL else "site/index.db")
    call_as(ALICE_UID, create_database, database_path)
    call_as(ALICE_UID, write_file, cluster.get_path(0, "site/job.txt"), b"job")
    cluster.wait_committed()
    program = Program(ALICE_UID)
    program.call(process_job, database_path, cluster.get_path(0, "site/job.txt"))
    time.sleep(4)
    cluster.fail_over(0)
    is_back = wait_until(lambda: try_call_as(ALICE_UID, read_file, cluster.get_path(0, "site/job.txt")) == b"job done", 38, 0.5)
    return ["the deleted job.txt is back"] if is_back else []


run_scenario(check_deletion)
