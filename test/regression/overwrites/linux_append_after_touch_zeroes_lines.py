"""After `touch`, an append by Linux 6.12's SMB client overwrites a colleague's lines with zeros.

With --control the client does not touch the file, and the append may be refused.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

INITIAL_LINES, COLLEAGUE_LINES = b"initial\n" * 10, b"colleague\n" * 500
# Whether the client keeps the file open, and the colleague's office.
CASES = ((True, 1), (False, 0))


def check_appends(cluster):
    colleagues, violations = [cluster.connect_user(office, "bob") for office in (0, 1)], []
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        guest.run_script("echo first > /share/first.txt")
        for index, (keeps_open, office) in enumerate(CASES):
            colleagues[0].make_directory(directory := f"case{index}")
            colleagues[0].write_file(path := f"{directory}/log.txt", INITIAL_LINES)
            cluster.wait_committed()
            guest.run_script(f"exec 3< /share/{path}; sleep 15 > /dev/null 2>&1 &" if keeps_open else f"stat /share/{path}")
            with colleagues[office].open_file(path) as file:
                file.write(COLLEAGUE_LINES, len(INITIAL_LINES))
            if keeps_open:
                cluster.wait_committed()
                time.sleep(3)
            status, _ = guest.try_script(("" if IS_CONTROL else f"touch -c /share/{path}; ") + f"echo own >> /share/{path}")
            visible, listed = cluster.collect_kept_contents(directory)
            if zero_count := visible["log.txt"].count(0):
                violations.append(f"keeps_open={keeps_open}: the append exits with {status}, and {zero_count} of the colleague's bytes are zeros, "
                                  f"with {len(visible) - 1} visible and {len(listed)} listed copies")
    return violations


run_scenario(check_appends, *SMB_FLAGS)
