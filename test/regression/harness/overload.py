"""Edits of files that nobody else uses, so that every refusal is wrong."""

import collections
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.checks import get_errno_name
from harness.files import write_file
from harness.load import generate_content

DIRECTORY_COUNT = 16


def format_name(office, index):
    return f"project{office}-{index % DIRECTORY_COUNT}/part{index}.bin"


def create_files(cluster, office, file_count, byte_count):
    for index in range(DIRECTORY_COUNT):
        os.mkdir(os.path.dirname(cluster.get_path(office, format_name(office, index))))
    with ThreadPoolExecutor(8) as executor:
        names = [format_name(office, index) for index in range(file_count)]
        list(executor.map(lambda name: write_file(cluster.get_path(office, name), generate_content(name, byte_count)), names))


def edit_file(cluster, office, name, byte_count):
    """Opens name for writing, verifies it, and appends to it. Returns ("ok" or the failed call and its errno, seconds)."""
    start_time, call = time.monotonic(), "open"
    try:
        with open(cluster.get_path(office, name), "r+b", buffering=0) as file:
            call = "read"
            outcome = "ok" if file.readall() == generate_content(name, byte_count) else "wrong contents"
            call = "save"
            file.write(b"edited")
            os.fsync(file.fileno())
    except OSError as error:
        outcome = f"{call} {get_errno_name(error)}"
    return outcome, time.monotonic() - start_time


def summarize_edits(title, futures):
    """Prints the outcomes of the futures of edit_file, and returns the violations."""
    results = [future.result() for future in futures]
    counts = collections.Counter(outcome for outcome, _ in results)
    print(f"{title}: {dict(counts)}; the slowest took {max(seconds for _, seconds in results):.1f} s")
    return [f"{title}: {count} times {outcome}" for outcome, count in counts.items() if outcome != "ok"]


def count_log_lines(cluster, nodes, *texts):
    return {text: sum(len(cluster.search_log(node, text)) for node in nodes) for text in texts}


@contextlib.contextmanager
def limit_processor_time(cluster, nodes, percent):
    """Gives each of nodes its own cgroup with percent of one core. percent may be None, for no limit."""
    is_unified = os.path.exists("/sys/fs/cgroup/cgroup.controllers")
    root, groups = Path("/sys/fs/cgroup" if is_unified else "/sys/fs/cgroup/cpu"), []
    try:
        for node in nodes:
            (group := root / f"leasefs-test-{os.getpid()}-{node}").mkdir()
            groups.append(group)
            (group / "cgroup.procs").write_text(str(cluster.get_node_status(node)["process_id"]))
        for group in groups if percent else ():
            (group / ("cpu.max" if is_unified else "cpu.cfs_quota_us")).write_text(str(percent * 1000))  # of a period of 100 ms
        yield
    finally:
        for group in groups:
            for process_id in (group / "cgroup.procs").read_text().split():
                (root / "cgroup.procs").write_text(process_id)
            group.rmdir()
