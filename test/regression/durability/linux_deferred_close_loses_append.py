"""A failover removes an append that a program on Linux's SMB client has closed without an error.

Each file is opened for reading and writing and closed, as by a check for write access. An append and its close follow.
The client sends the write through the first handle, whose SMB close it defers for 1 s. With --control the first open is omitted.
"""

import os
import signal

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

FILE_COUNT = 40


def check_appends(cluster):
    alice = cluster.connect_user(0, "alice")
    for index in range(FILE_COUNT):
        alice.write_file(f"log{index}.txt", b"first\n")
    cluster.wait_committed()
    primary = cluster.get_office_status(0)["primary"]
    process_id = cluster.get_node_status(primary)["process_id"]
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        guest.run_script("echo first > /share/first.txt")
        check = "" if IS_CONTROL else "true <> /share/log$index.txt;"
        guest.run_script(f"for index in $(seq 0 {FILE_COUNT - 1}); do {check} echo second >> /share/log$index.txt || exit 1; done")
        os.kill(process_id, signal.SIGKILL)
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    print([name for name in tree if "conflict" in name])
    return [f"log{index}.txt has {content!r} after an append that succeeded" for index in range(FILE_COUNT) if (content := tree[f"log{index}.txt"]) != b"first\nsecond\n"]


run_scenario(check_appends, *SMB_FLAGS)
