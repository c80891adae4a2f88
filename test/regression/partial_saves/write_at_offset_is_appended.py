"""pwritev2(2) with RWF_NOAPPEND on an O_APPEND descriptor succeeds, and writes at the file's end instead of at its offset.

It needs Linux 6.9. With --control, the file is on the local disk.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file

RWF_NOAPPEND = 0x20


def check_offset(cluster):
    path = (cluster.work_directory if IS_CONTROL else cluster.get_mount(0)) / "survey.log"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"0123456789")
    os.pwritev(descriptor, [b"XX"], 2, RWF_NOAPPEND)
    os.close(descriptor)
    print("contents:", content := read_file(path))
    return content != b"01XX456789"


run_scenario(check_offset, "--offices", "1")
