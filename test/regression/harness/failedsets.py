"""Whole and interrupted saves of a shapefile over SMB."""

import time

from harness.checks import IS_CONTROL

MEMBERS = ("roads.shp", "roads.dbf")


def save_set(session, content):
    for name in MEMBERS:
        session.write_file(name, content)


def interrupt_write(session, name):
    """Disconnects with an unsaved write to name. With --control it closes the file first."""
    member = session.open_file(name)
    member.write(b"new")
    if IS_CONTROL:
        member.close()
    session.connection.disconnect()
    time.sleep(3)
