"""A user encrypts the files of a directory and then renames it. A revert of the directory's path only renames it back.

It reports no kept or failed name, and every file is still encrypted. With --control the directory is not renamed.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import mark_time, print_tree, read_tree
from harness.processes import format_result

NAMES = ("deck.dwg", "piers.dwg", "costs.xlsx")


def check_revert(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.make_directory("bridge")
    for name in NAMES:
        alice.write_file(f"bridge/{name}", b"original")
    cluster.wait_committed()
    expected, instant = read_tree(cluster.get_mount(0)), mark_time()
    for name in NAMES:
        bob.write_file(f"bridge/{name}", b"encrypted")
    if not IS_CONTROL:
        bob.rename_file("bridge", "bridge.locked")
    cluster.wait_committed()
    result = cluster.run_in_office(0, "revert", "/bridge", "--user", "bob", "--since", instant.isoformat(), check=False)
    cluster.wait_committed()
    actual = read_tree(cluster.get_mount(0))
    print("revert:", format_result(result))
    print_tree("tree", actual)
    return result.returncode == 0 and actual != expected


run_scenario(check_revert, "--smb", "--offices", "1")
