"""The first open of a connection of Linux 6.12's SMB client reads zeros beyond the size that it has just queried, if the file is open elsewhere.

So does a later open while the file is being written. With --control the writer closes the file first.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest


def check_read(cluster):
    violations = []
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        for name in ("first_open.txt", "later_open.txt"):
            with open(cluster.get_path(0, name), "wb", buffering=0) as log:
                os.fsync(log.fileno())
                guest.run_script(f"stat /share/{name}")
                log.write(b"line\n")
                if IS_CONTROL:
                    log.close()
                if (content := bytes.fromhex(guest.run_script(f"xxd -p /share/{name}"))) != b"line\n":
                    violations.append(f"the client reads {content} from {name}")
    return violations


run_scenario(check_read, *SMB_FLAGS)
