"""io_submit(2) with RWF_NOAPPEND on an O_APPEND descriptor succeeds, and writes at the file's end instead of at its offset.

It needs Linux 6.9. With --control, the file is on the local disk.
"""

import ctypes
import os
import platform
import struct

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file

RWF_NOAPPEND, IOCB_CMD_PWRITE = 0x20, 1
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]


def submit_write(descriptor, content, offset):
    """Returns the result of the completed write."""
    call_system, context, event = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.create_string_buffer(32)
    buffer, one = ctypes.create_string_buffer(content), ctypes.c_long(1)
    request = ctypes.create_string_buffer(struct.pack("<12xIH2xIQQq16x", RWF_NOAPPEND, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(content), offset))
    require_condition(call_system(IO_SETUP, one, ctypes.byref(context)) == 0, "io_setup has failed")
    require_condition(call_system(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1, "io_submit has failed")
    require_condition(call_system(IO_GETEVENTS, context, one, one, event, None) == 1, "io_getevents has failed")
    return struct.unpack_from("<q", event, 16)[0]


def check_offset(cluster):
    path = (cluster.work_directory if IS_CONTROL else cluster.get_mount(0)) / "survey.log"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"0123456789")
    require_condition((result := submit_write(descriptor, b"XX", 2)) == 2, f"the write has returned {result}")
    os.close(descriptor)
    content = read_file(path)
    return [f"the file has {content}"] * (content != b"01XX456789")


run_scenario(check_offset, "--offices", "1")
