"""A SQLite database in WAL mode whose rows fill many pages. Each process has at most one connection."""

import sqlite3

ROW_COUNT = 60
UPDATE_ALL_ROWS = "update parts set revision = revision + 1"
CONNECTIONS = []


def open_database(path):
    CONNECTIONS.append(sqlite3.connect(path, isolation_level=None))


def execute_statement(statement):
    """Returns the rows, or the text of SQLite's error."""
    try:
        return CONNECTIONS[0].execute(statement).fetchall()
    except sqlite3.OperationalError as error:
        return str(error)


def close_database():
    CONNECTIONS.pop().close()


def execute_once(path, *statements):
    """Executes statements on a new connection, and returns the result of the last."""
    open_database(path)
    results = [execute_statement(statement) for statement in statements]
    close_database()
    return results[-1]


def create_database(path):
    rows = ", ".join(["(0, zeroblob(1000))"] * ROW_COUNT)
    execute_once(path, "pragma journal_mode=wal", "create table parts(revision, padding)", f"insert into parts values {rows}")
