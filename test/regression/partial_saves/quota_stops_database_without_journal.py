"""A quota refuses the first write that extends a SQLite database whose journal is in memory. The administrator removes the quota.

That connection must then commit a transaction, as after a full disk on one server. With --control the database has a journal file.
"""

import os
import sqlite3
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import write_file


def try_statement(connection, statement):
    """Returns the text of the error, or None."""
    try:
        connection.execute(statement)
    except sqlite3.Error as error:
        return str(error)
    return None


def check_database(cluster):
    os.mkdir(cluster.get_path(0, "survey"))
    write_file(cluster.get_path(0, "survey/photo.jpg"), bytes(2_000_000))
    connection = sqlite3.connect(cluster.get_path(0, "survey/points.db"), isolation_level=None)
    connection.execute(f"PRAGMA journal_mode={'PERSIST' if IS_CONTROL else 'MEMORY'}")
    connection.execute("CREATE TABLE points(value)")
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "survey", "1MB")
    time.sleep(6)
    require_condition(try_statement(connection, "INSERT INTO points VALUES(randomblob(50000))"), "the quota has refused nothing")
    cluster.run_in_office(0, "quota", "remove", "survey")
    time.sleep(6)
    error = try_statement(connection, "INSERT INTO points VALUES(1)")
    connection.close()
    return [f"an INSERT after the removal of the quota: {error}"] if error else []


run_scenario(check_database, "--offices", "1")
