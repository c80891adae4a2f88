"""A program empties a file for a child, which exits without writing and so makes the last close. The primary dies before the kernel's release.

The release follows the close within milliseconds. To delay it, a duplicate of the descriptor waits in a socket's queue.
A second file is emptied for two children, of which one has yet to write, and must keep its contents. With --control the release is not delayed.
"""

import socket
import subprocess
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, write_file


def start_child(output):
    return subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=output)


def check_close(cluster):
    for name in ("emptied.txt", "redirected.txt"):
        write_file(cluster.get_path(0, name), b"old")
    cluster.wait_committed()
    cluster.wait_paired(0)
    primary = cluster.get_office_status()["primary"]
    with open(cluster.get_path(0, "redirected.txt"), "wb") as output:
        finished, waiting = start_child(output), start_child(output)
    finished.communicate()
    sender, receiver = socket.socketpair()
    with waiting, sender, receiver:
        with open(cluster.get_path(0, "emptied.txt"), "wb") as emptied:
            silent = start_child(emptied)
            time.sleep(0.5)  # the child has finished its execve
            if not IS_CONTROL:
                socket.send_fds(sender, [b"x"], [emptied.fileno()])
        silent.communicate()
        time.sleep(0.5 if IS_CONTROL else 0)
        cluster.run_dev("kill", primary)
    cluster.wait_serving(0, primary)
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    print_tree("office1", tree)
    return (tree["emptied.txt"], tree["redirected.txt"]) != (b"", b"old")


run_scenario(check_close)
