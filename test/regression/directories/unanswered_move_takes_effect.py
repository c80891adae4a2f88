"""A directory's move fails with EHOSTUNREACH although the hub has applied it, if the link fails between its request and the response.

With --control the link works.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario


def check_move(cluster):
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    os.mkdir(remote / "moved")
    cluster.run_in_office(1, "drain")
    cluster.wait_committed()
    os.rename(local / "moved", local / "site")  # office0 keeps the leases on both names
    if not IS_CONTROL:
        cluster.run_dev("cut", "office0", "--path", "down")
    error = capture_error(os.rename, local / "site", local / "moved")
    print(f"move: {error}, office1: {os.listdir(remote)}")
    return [f"the move has failed with {error} and taken effect"] if error and (remote / "moved").exists() else []


run_scenario(check_move)
