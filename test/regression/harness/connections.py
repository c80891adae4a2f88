"""SQLite connections that stay open between the calls of a Program."""

import sqlite3

CONNECTIONS = {}


def run_statements(path, *statements):
    """Returns the rows of the last statement, or the text of the first error."""
    if path not in CONNECTIONS:
        CONNECTIONS[path] = sqlite3.connect(path, isolation_level=None, timeout=1)
    try:
        return [CONNECTIONS[path].execute(statement).fetchall() for statement in statements][-1]
    except sqlite3.Error as error:
        return str(error)


def close_connection(path):
    CONNECTIONS.pop(path).close()
