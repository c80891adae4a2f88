"""An `end-session` from another office that a short outage delays does not end a session that has begun meanwhile."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import run_scenario
from harness.files import read_file, write_file


def check_later_session(cluster):
    path = cluster.get_path(0, "plan.dat")
    write_file(path, b"one")
    cluster.wait_committed()
    descriptor = os.open(path, os.O_RDWR)
    time.sleep(1.5)
    cluster.run_dev("cut", "office0")
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_in_office, 1, "end-session", "/plan.dat", check=False)
        time.sleep(1)
        os.close(descriptor)
        time.sleep(4)
        descriptor = os.open(path, os.O_RDWR)
        os.pwrite(descriptor, b"two", 0)
        cluster.run_dev("heal", "office0")
        print(command.result().stderr)
    os.close(descriptor)
    cluster.wait_committed()
    contents = read_file(cluster.get_path(1, "plan.dat"))
    return [] if contents == b"two" else [f"the file has {contents}, expected the later session's save"]


run_scenario(check_later_session)
