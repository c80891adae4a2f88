"""The first open of a connection of Linux 6.12's SMB client reads zeros beyond the size that it has just queried, if the file is open elsewhere.

With --control the writer closes the file first.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest


def check_read(cluster):
    with start_guest("6.12") as guest, open(cluster.get_path(0, "log.txt"), "wb", buffering=0) as log:
        guest.mount_share("/share", cluster, 0, "alice")
        os.fsync(log.fileno())
        guest.run_script("stat /share/log.txt")
        log.write(b"line\n")
        if IS_CONTROL:
            log.close()
        content = bytes.fromhex(guest.run_script("xxd -p /share/log.txt"))
    return [] if content == b"line\n" else [f"the client reads {content}"]


run_scenario(check_read, *SMB_FLAGS)
