"""An append by Linux 6.12's SMB client overwrites a colleague's committed append with zeros in the current version.

The client has the shorter version open for reading, or has just examined it. With --control it has done neither.
The open may be refused only until the shorter version is closed.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

COLLEAGUE_LINES = b"colleague\n" * 20
# The initial size, whether the client keeps the file open, and the colleague's office.
CASES = ((0, True, 1), (4000, True, 1), (0, False, 0), (4000, False, 0))


def check_appends(cluster):
    colleagues, violations = [cluster.connect_user(office, "bob") for office in (0, 1)], []
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        for index, (size, keeps_open, office) in enumerate(CASES):
            colleagues[0].make_directory(directory := f"case{index}")
            colleagues[0].write_file(path := f"{directory}/log.txt", initial := b"initial\n" * (size // 8))
            cluster.wait_committed()
            if not IS_CONTROL:
                guest.run_script(f"(read line; exec sleep 20) < /share/{path} > /dev/null 2>&1 & echo $! > /tmp/reader; sleep 1" if keeps_open else f"stat /share/{path}")
            with colleagues[office].open_file(path) as file:
                file.write(COLLEAGUE_LINES, size)
            if keeps_open:
                cluster.wait_committed()
                time.sleep(3)
            status, output = guest.try_script(append := f"echo own >> /share/{path}")
            if status != 0:
                require_condition(keeps_open and "busy" in output, f"the append has failed with {output!r}")
                guest.run_script(f"kill $(cat /tmp/reader); wait $(cat /tmp/reader); {append}")
            visible, listed = cluster.collect_kept_contents(directory)
            if (content := visible["log.txt"]) != initial + COLLEAGUE_LINES + b"own\n":
                violations.append(f"size={size}, keeps_open={keeps_open}: {content.count(0)} of the colleague's {len(COLLEAGUE_LINES)} bytes are zeros, "
                                  f"with {len(visible) - 1} visible and {len(listed)} listed copies")
    return violations


run_scenario(check_appends, *SMB_FLAGS)
