"""A slow object store must only make opens slower while it completes a request every 20 s.

The store answers every request, 3 s late. office2 saves a new file twice a second. office0 saves and closes six documents,
which office1 then opens for writing. With --control the store is 2 s late. See _store.py for MINIO.
"""

import os
import threading
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.load import BackgroundCall, generate_content
from harness.slowstore import start_slow_store

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", 2 if IS_CONTROL else 3))
DOCUMENT_COUNT = 6


def save_new_files(cluster, stopped):
    """Returns the number of saves."""
    save_count = 0
    while not stopped.wait(0.5):
        write_file(cluster.get_path(2, f"project/photo{save_count}.jpg"), generate_content(save_count, 20_000))
        save_count += 1
    return save_count


def load_for_writing(path, expected):
    with open(path, "r+b") as file:
        return "opened" if file.read() == expected else "other contents"


def check_opens(cluster):
    with start_slow_store(cluster.work_directory) as store:
        cluster.start("--offices", "3", "--object-store", store.url)
        os.mkdir(cluster.get_path(0, "project"))
        documents = {f"project/plan{index}.txt": generate_content(f"plan{index}", 50_000) for index in range(DOCUMENT_COUNT)}
        for name in documents:
            write_file(cluster.get_path(0, name), b"first")
        cluster.wait_committed()
        time.sleep(4)
        store.delay_seconds, start_time, stopped, opens = DELAY_SECONDS, time.monotonic(), threading.Event(), []
        saver = BackgroundCall(save_new_files, cluster, stopped)
        time.sleep(15)
        for name, content in documents.items():
            write_file(cluster.get_path(0, name), content)
            time.sleep(1)
            opens.append(BackgroundCall(load_for_writing, cluster.get_path(1, name), content))
            time.sleep(4)
        time.sleep(45)
        stopped.set()
        saver.join()
        outcomes = [(call.result or "no answer", round(call.duration_seconds or 0)) for call in opens]
        uncommitted_count, silence_seconds = cluster.get_primary_status(2)["uncommitted_count"], store.measure_longest_silence(start_time)
        print(f"write-opens and their seconds: {outcomes}")
        print(f"office2 has {uncommitted_count} of {saver.result} saves uncommitted; the store was silent for at most {silence_seconds:.1f} s")
        require_condition(silence_seconds < 10, "the store was slower than intended")
        store.delay_seconds = 0
        cluster.wait_committed()
        require_condition(all(read_file(cluster.get_path(1, name)) == content for name, content in documents.items()), "a save is missing")
    violations = [f"a write-open of a closed file: {result} after {seconds} s" for result, seconds in outcomes if result != "opened"]
    if uncommitted_count > saver.result / 2:
        violations.append(f"{uncommitted_count} of {saver.result} saves of 20 kB are uncommitted")
    return violations


run_scenario(check_opens, starts_cluster=False)
