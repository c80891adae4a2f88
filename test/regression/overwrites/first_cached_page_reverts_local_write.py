"""Linux's SMB client changes one record just after its open, and writes the whole page back over a local program's other records.

The local program has the file open throughout, and writes each of its records once. With --control the share is mounted with cache=none.
"""

import os
import threading

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

FILE_COUNT = 10
PAGE_BYTES = 4096
CLIENT_RECORD = b"alice\n"


def write_records(descriptor, is_finished, offsets):
    for offset in range(len(CLIENT_RECORD), PAGE_BYTES):
        os.pwrite(descriptor, b"b", offset)
        offsets.append(offset)
        if is_finished.wait(0.0005):
            return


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
    return violations


run_scenario(check_records, *SMB_FLAGS)
