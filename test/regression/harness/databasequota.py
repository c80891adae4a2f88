"""A quota that refuses a transaction of a SQLite database."""

import os
import sqlite3
import time

from harness.checks import IS_CONTROL, require_condition

ROW_COUNT = 1000
INSERT_STATEMENT = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) INSERT INTO points SELECT randomblob(100) FROM n"


def try_statement(connection, statement):
    """Returns the rows, or the text of the error."""
    try:
        return connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        return str(error)


def check_refused_transaction(cluster, pragmas):
    """Returns the violations after a refused transaction and, without --control, an UPDATE. pragmas is SQL that must disable the rollback."""
    os.mkdir(cluster.get_path(0, "survey"))
    connection = sqlite3.connect(cluster.get_path(0, "survey/points.db"), isolation_level=None)
    connection.executescript(f"{pragmas}; CREATE TABLE status(value); INSERT INTO status VALUES(0); CREATE TABLE points(value)")
    connection.execute("CREATE INDEX values_index ON points(value)")
    connection.execute(INSERT_STATEMENT.format(ROW_COUNT))
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "survey", "3MB")
    time.sleep(4)
    require_condition(isinstance(try_statement(connection, INSERT_STATEMENT.format(50_000)), str), "the quota has refused nothing")
    if not IS_CONTROL:
        print("UPDATE:", try_statement(connection, "UPDATE status SET value = 1"))
    connection.close()
    time.sleep(1)
    cluster.wait_committed()
    reader = sqlite3.connect(cluster.get_path(1, "survey/points.db"))
    result = try_statement(reader, "PRAGMA integrity_check(2)"), try_statement(reader, "SELECT count(*) FROM points")
    print(result, "conflicts:", cluster.list_conflicts())
    return [f"office1 reads {result}"] * (result != ([("ok",)], [(ROW_COUNT,)]))
