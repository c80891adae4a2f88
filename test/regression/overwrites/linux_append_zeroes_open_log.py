"""An append by Linux 6.12's SMB client overwrites with zeros the lines of a colleague who still has the log open.

The client has just examined the log, and may be refused until its attribute cache expires. With --control it has not examined it.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

COLLEAGUE_LINES = b"colleague\n" * 500


def check_appends(cluster):
    bob, violations = cluster.connect_user(0, "bob"), []
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        for name in ("first_open.txt", "later_open.txt"):
            bob.write_file(name, b"")
            with bob.open_file(name) as log:
                if not IS_CONTROL:
                    guest.run_script(f"stat /share/{name}")
                log.write(COLLEAGUE_LINES, 0)
                append = f"echo own | dd conv=fsync >> /share/{name}"
                guest.run_script(f"{append} || (sleep 1.5; {append} || {append})")
                guest.run_script(f"for index in 1 2 3; do yes | head -c 5000 >> /share/{name} || exit 1; done")
            if (content := bob.read_file(name)).replace(b"own\nown\n", b"own\n") != COLLEAGUE_LINES + b"own\n" + b"y\n" * 7500:
                violations.append(f"{name} has {len(content)} bytes, of which {content.count(0)} are zeros")
    return violations


run_scenario(check_appends, *SMB_FLAGS)
