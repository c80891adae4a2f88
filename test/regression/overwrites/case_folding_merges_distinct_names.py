"""Two names that NTFS tells apart are one file, so one replaces the other.

With --control the names differ in a sharp s and "ss".
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario

DISTINCT_NAMES = ("5\u00b5m.pdf", "5\u03bcm.pdf", "\u017f.pdf", "s.pdf", "\u1e9e.pdf", "\u00df.pdf", "\u03c2.pdf", "\u03c3.pdf")
NAMES = ("Ma\u00dfe.pdf", "Masse.pdf") if IS_CONTROL else DISTINCT_NAMES


def check_names(cluster):
    alice = cluster.connect_user(0, "alice")
    for name in NAMES:
        alice.write_file(name, name.encode())
    return [f"{name!a} has the content of another name" for name in NAMES if alice.read_file(name) != name.encode()]


run_scenario(check_names, "--smb")
