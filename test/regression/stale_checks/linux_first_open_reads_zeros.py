"""Linux 6.12's SMB client may read zeros for bytes beyond the size that it has just queried, while the file is open elsewhere, as with any Samba server.

The file must keep its bytes, and an open after the writer's close must read them. A mount with cache=none must read no zeros.
"""

import os
import time

from harness.cluster import run_scenario
from harness.files import read_file
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

LINE = b"line\n"


def check_read(cluster):
    violations = []
    for options, allowed_contents in (("", (LINE, bytes(len(LINE)))), (",cache=none", (LINE,))):
        with start_guest("6.12") as guest:
            guest.mount_share("/share", cluster, 0, "alice", options)
            for name in (f"first_open{len(options)}.txt", f"later_open{len(options)}.txt"):
                with open(cluster.get_path(0, name), "wb", buffering=0) as log:
                    os.fsync(log.fileno())
                    guest.run_script(f"stat /share/{name}")
                    log.write(LINE)
                    first_content = bytes.fromhex(guest.run_script(f"xxd -p /share/{name}"))
                time.sleep(1.5)  # Exceeds actimeo.
                later_contents = [bytes.fromhex(guest.run_script(f"xxd -p /share/{name}")), read_file(cluster.get_path(0, name))]
                if first_content not in allowed_contents or later_contents != [LINE] * 2:
                    violations.append(f"{name}, options {options!r}: the client reads {first_content}; it and the filer then read {later_contents}")
    return violations


run_scenario(check_read, *SMB_FLAGS)
