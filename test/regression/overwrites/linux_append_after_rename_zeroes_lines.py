"""After a rename and a rename back, an append by Linux 6.12's SMB client overwrites a colleague's lines with zeros.

With --control the client does not rename the file.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

INITIAL_LINES, COLLEAGUE_LINES = b"initial\n" * 10, b"colleague\n" * 500
RENAMES = "mv log.txt other.txt; mv other.txt log.txt"
# The colleague's office, and the commands before the append.
CASES = ((1, RENAMES), (0, "mv log.txt other.txt; stat other.txt; mv other.txt log.txt"), (0, "mkdir old; mv log.txt old/; mv old/log.txt ."))


def check_appends(cluster):
    colleagues, violations = [cluster.connect_user(office, "bob") for office in (0, 1)], []
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        guest.run_script("echo first > /share/first.txt")
        for index, (office, commands) in enumerate(CASES):
            colleagues[office].make_directory(directory := f"case{index}")
            colleagues[office].write_file(path := f"{directory}/log.txt", INITIAL_LINES)
            cluster.wait_committed()
            guest.run_script(f"stat /share/{path}")
            with colleagues[office].open_file(path) as file:
                file.write(COLLEAGUE_LINES, len(INITIAL_LINES))
            status, _ = guest.try_script(f"(cd /share/{directory}; {'true' if IS_CONTROL else commands}; echo own >> log.txt)")
            visible, listed = cluster.collect_kept_contents(directory)
            if zero_count := visible.get("log.txt", b"").count(0):
                violations.append(f"office={office}, {commands!r}: the append exits with {status}, and {zero_count} of the colleague's "
                                  f"bytes are zeros, with {len(visible) - 1} visible and {len(listed)} listed copies")
    return violations


run_scenario(check_appends, *SMB_FLAGS)
