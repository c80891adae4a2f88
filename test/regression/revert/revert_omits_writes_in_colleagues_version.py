"""Alice and Bob have one file open in one office. He appends a line, and she appends one and closes. The administrator reverts Bob.

His line is in her version, so the file must be listed as kept. With --control he closes before she writes.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import Cluster, run_scenario
from harness.files import read_file
from harness.processes import BOB_UID
from harness.reverts import open_shared_diary


def check_revert(cluster: Cluster) -> list[str]:
    start_time, (alice, first), (bob, second) = open_shared_diary(cluster)
    bob.call(os.write, second, b"bob\n")
    if IS_CONTROL:
        bob.call(os.close, second)
    alice.call(os.write, first, b"alice\n")
    alice.call(os.close, first)
    if not IS_CONTROL:
        bob.call(os.close, second)
    cluster.wait_committed()
    output = cluster.run_in_office(0, "revert", "site", "--user", BOB_UID, "--since", start_time, check=False).stdout
    content = read_file(cluster.get_path(0, "site/diary.txt"))
    return [f"diary.txt has {content!r} after {output!r}"] * (content != b"header\nbob\nalice\n" or "diary.txt" not in output)


run_scenario(check_revert, "--offices", "1")
