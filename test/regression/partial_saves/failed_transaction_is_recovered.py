"""A COMMIT in WAL mode fails on a filer without partner and hub, and its program exits. A new connection starts before the kernel's releases.

It must not read that transaction, which the release discards. To delay the releases, duplicates of the descriptors wait in a socket's queue.
With --control they are not delayed.
"""

import os
import socket
import sqlite3
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import Program, call_as

CONNECTIONS = []
SENDER, RECEIVER = socket.socketpair()


def create_database(path):
    CONNECTIONS.append(sqlite3.connect(path, isolation_level=None))
    CONNECTIONS[0].executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE parts(name); INSERT INTO parts VALUES('committed')")


def fail_transaction():
    """Returns whether the transaction has failed."""
    journals = [int(entry.name) for entry in os.scandir("/proc/self/fd") if os.path.realpath(entry.path).endswith(("-wal", "-shm"))]
    if not IS_CONTROL:
        socket.send_fds(SENDER, [b"x"], journals)
    try:
        CONNECTIONS[0].execute("INSERT INTO parts VALUES('failed')")
    except sqlite3.Error:
        return True
    return False


def query_names(path):
    """Returns the rows, or the text of the error."""
    try:
        return [name for name, in sqlite3.connect(path).execute("SELECT name FROM parts")]
    except sqlite3.Error as error:
        return str(error)


def check_transaction(cluster):
    path, writer = cluster.get_path(0, "parts.db"), Program(0)
    writer.call(create_database, path)
    cluster.wait_committed()
    standby = cluster.get_office_status()["standby"]
    cluster.cut_and_disconnect(0)
    cluster.run_dev("kill", standby)
    require_condition(writer.call(fail_transaction), "the transaction has succeeded on a lone filer")
    writer.exit()
    cluster.heal_link(0)
    cluster.restart_node(0, standby)
    early = call_as(0, query_names, path)
    RECEIVER.close()
    SENDER.close()
    time.sleep(1)
    late = call_as(0, query_names, path)
    print(early, late)
    return ["a connection has read the failed transaction"] * (early == ["committed", "failed"]) + [f"the database has {late}"] * (late != ["committed"])


run_scenario(check_transaction)
