"""Linux's SMB client keeps its cache if a colleague uses a file before the client has acknowledged the break that follows its open.

Samba continues that break under the same epoch, which the client ignores. It then reads the former contents for as long as
the file is open, or the colleague's open waits 30 s. With --control the colleague waits for the acknowledgement.
"""

import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.proxy import DelayingProxy
from harness.smbguest import start_guest

OLD_TEXT, NEW_TEXT = "old", "the new version"
DELAY_SECONDS = 1
MAX_OPEN_SECONDS = 20  # Samba's timeout of a break is 30 s.


def check_breaks(cluster):
    bob, violations = cluster.connect_user(0, "bob"), []
    for kernel_series in ("6.12", ""):
        with start_guest(kernel_series) as guest:
            proxy = DelayingProxy(cluster.get_office_status(0)["smb_port"])
            guest.mount_share("/share", cluster, 0, "alice", port=proxy.port)
            for mode, redirection in (("read", "<"), ("write", "<>")):
                bob.write_file(name := f"{mode}{kernel_series}.txt", OLD_TEXT.encode())
                proxy.delay_seconds = DELAY_SECONDS
                guest.run_script(f"exec 3{redirection} /share/{name}")
                time.sleep(3 * DELAY_SECONDS if IS_CONTROL else 0.2)  # The filer sends its break 25 ms after the open.
                proxy.delay_seconds, start_time = 0, time.monotonic()
                bob.write_file(name, NEW_TEXT.encode())
                if (elapsed_seconds := time.monotonic() - start_time) > MAX_OPEN_SECONDS:
                    violations.append(f"{name}: the colleague's save takes {elapsed_seconds:.0f} s")
                command = f"dd bs=64k 2> /dev/null 0{redirection} /share/{name}"
                if not wait_until(lambda: guest.run_script(command) == NEW_TEXT, 5):
                    violations.append(f"{name}: 5 s after the colleague's save, the client reads {guest.run_script(command)!r}")
                guest.run_script("exec 3<&-")
    return violations


run_scenario(check_breaks, "--smb")
