"""4,000 threads open a file for writing while another office still uploads it. The filer accepts every call, with a goroutine and its memory.

It must leave some of them in the kernel's queue: at most 2,000 goroutines may be added. With --control there are 200 threads.
"""

import os
import socket
import threading
import tomllib

from harness.checks import IS_CONTROL, capture_errno, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import MIB, open_and_close, write_file

THREAD_COUNT, MAX_ADDED_GOROUTINES = 200 if IS_CONTROL else 4000, 2000


def count_goroutines(cluster, node):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(tomllib.loads(cluster.get_config_path(node).read_text())["admin_socket"])
        connection.sendall(b"GET /debug/pprof/goroutine?debug=1 HTTP/1.0\r\n\r\n")
        return next(int(line.split()[-1]) for line in connection.makefile() if line.startswith("goroutine profile: total"))


def check_admission(cluster):
    node, path = cluster.get_office_status(0)["primary"], cluster.get_path(0, "survey.bin")
    write_file(cluster.get_path(1, "survey.bin"), b"old")
    cluster.wait_committed()
    cluster.run_dev("link", "office1", "--link-rate", "2Mbit")
    write_file(cluster.get_path(1, "survey.bin"), os.urandom(16 * MIB))
    idle_count = count_goroutines(cluster, node)
    threads = [threading.Thread(target=capture_errno, args=(open_and_close, path), daemon=True) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    wait_until(lambda: count_goroutines(cluster, node) - idle_count >= THREAD_COUNT, 10, 1)
    added_count, waiting_count = count_goroutines(cluster, node) - idle_count, sum(thread.is_alive() for thread in threads)
    print(result := f"{waiting_count} waiting calls have added {added_count} goroutines")
    cluster.run_dev("link", "office1", "--link-rate", "400Mbit")
    wait_until(lambda: not any(thread.is_alive() for thread in threads), 60)
    require_condition(waiting_count == THREAD_COUNT, f"only {waiting_count} of {THREAD_COUNT} calls wait")
    return [result] * (added_count > MAX_ADDED_GOROUTINES)


run_scenario(check_admission)
