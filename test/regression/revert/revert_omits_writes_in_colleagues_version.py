"""Alice and Bob have one file open in one office. He appends a line, and she appends one and closes. The administrator reverts Bob.

His line is in her version, so the file must be listed as kept. With --control he closes before she writes.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import Cluster, run_scenario
from harness.files import mark_time, read_file
from harness.processes import ALICE_UID, BOB_UID, Program, run_shell


def check_revert(cluster: Cluster) -> list[str]:
    run_shell("umask 0; mkdir site; echo header > site/diary.txt", cluster.get_path(0))
    cluster.wait_committed()
    start_time = mark_time().isoformat()
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    first, second = (user.call(os.open, cluster.get_path(0, "site/diary.txt"), os.O_WRONLY | os.O_APPEND) for user in (alice, bob))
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
