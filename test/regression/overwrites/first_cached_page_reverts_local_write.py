"""Linux's SMB client changes one record just after its open, and writes the whole page back over a local program's other records.

The local program has the file open throughout, and writes each of its records once. With --control the share is mounted with cache=none.
"""

import os
import threading
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

FILE_COUNT = 4
PAGE_BYTES = 4096
CLIENT_RECORD = b"alice\n"


def write_records(descriptor, is_finished, offsets):
    for offset in range(len(CLIENT_RECORD), PAGE_BYTES):
        os.pwrite(descriptor, b"b", offset)
        offsets.append(offset)
        if is_finished.wait(0.0005):
            return


def check_later_zeros(cluster, guest, name):
    """The client opens the file, the local program extends it, and the client's first access overwrites all of it."""
    with open(path := cluster.get_path(0, name), "r+b", buffering=0) as file:
        def extend_file():
            while not os.path.exists(f"{path}.opened"):
                time.sleep(0.0005)
            os.pwrite(file.fileno(), b"b" * PAGE_BYTES, PAGE_BYTES)
            write_file(f"{path}.extended", b"")

        threading.Thread(target=extend_file, daemon=True).start()
        guest.run_script(f"exec 3<> /share/{name}; touch /share/{name}.opened; until [ -e /share/{name}.extended ]; do ls /share > /dev/null; done;"
                         f" dd if=/dev/zero bs={2 * PAGE_BYTES} count=1 >&3; exec 3>&-")
    return [] if read_file(path) == bytes(2 * PAGE_BYTES) else [f"{name} lacks the client's zeros"]


def check_records(cluster):
    alice, violations = cluster.connect_user(0, "alice"), []
    for series in ("", "6.12"):
        with start_guest(series) as guest:
            guest.mount_share("/share", cluster, 0, "alice", ",cache=none" if IS_CONTROL else "")
            for index in range(FILE_COUNT):
                name, is_finished, offsets = f"table{series}-{index}.dat", threading.Event(), []
                alice.write_file(name, b"." * PAGE_BYTES)
                with open(cluster.get_path(0, name), "r+b", buffering=0) as file:
                    writer = threading.Thread(target=write_records, args=(file.fileno(), is_finished, offsets))
                    writer.start()
                    guest.run_script(f"echo alice 1<> /share/{name}")
                    is_finished.set()
                    writer.join()
                contents = read_file(cluster.get_path(0, name))
                if contents != (CLIENT_RECORD + b"b" * len(offsets)).ljust(PAGE_BYTES, b"."):
                    violations.append(f"{name} starts with {contents[:8]!r} and has {contents.count(b'b')} of {len(offsets)} local records")
                violations += check_later_zeros(cluster, guest, name)
    return violations


run_scenario(check_records, *SMB_FLAGS)
