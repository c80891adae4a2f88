"""Linux 6.12's SMB client reads zeros from a file that another office has filled, while a program has its empty version open.

The open may be refused only until that version is closed.
The result depends on timing, so there are several attempts. With --control the share is mounted with cache=none.
"""

import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import write_file
from harness.processes import call_as
from harness.smbguest import start_guest

ATTEMPT_COUNT = 6


def check_read():
    with start_cluster("--smb") as cluster, start_guest("6.12") as guest:
        guest.mount_share("/mnt", cluster, 0, "alice", ",cache=none" if IS_CONTROL else "")
        for index in range(ATTEMPT_COUNT):
            name = f"plan{index}.dwg"
            call_as(0, write_file, cluster.get_path(1, name), b"")
            cluster.wait_committed()
            guest.run_script(f"cd /mnt; exec 3<{name}")
            call_as(0, write_file, cluster.get_path(1, name), b"newer")
            cluster.wait_committed()
            time.sleep(1.5)
            read = f"dd <>{name} 2>/dev/null | xxd -p"
            output = guest.run_script(f"stat {name} >/dev/null; {read}; exec 3<&-")
            content = bytes.fromhex(guest.run_script(read) if "busy" in output else output)
            print(f"attempt {index}: a new write handle reads {content[:40]}")
            if content != b"newer":
                return True
        return False


run_script(check_read)
