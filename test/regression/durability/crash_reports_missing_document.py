"""Samba outlives a killed filer for a moment, and meanwhile tells clients that existing documents are missing or denied.

The script extends that moment to 2 s by pausing the first process of Samba's namespace. An open must get no answer but the
end of its connection. With --control the filer is not killed.
"""

import os
import pathlib
import signal
import threading

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import SMBError


def find_namespace_init(filer_id):
    children = [int(child) for task in pathlib.Path(f"/proc/{filer_id}/task").iterdir() for child in (task / "children").read_text().split()]
    found = [child for child in children if f"NSpid:\t{child}\t1\n" in pathlib.Path(f"/proc/{child}/status").read_text()]
    require_condition(len(found) == 1, f"the filer has {len(found)} children that begin a PID namespace, expected 1")
    return found[0]


def check_open(cluster):
    session = cluster.connect_user(0, "alice")
    session.make_directory("site")
    session.write_file("site\\plan.dwg", b"saved")
    filer_id = cluster.get_node_status(cluster.get_office_status(0)["primary"])["process_id"]
    init_id = find_namespace_init(filer_id)
    os.kill(init_id, signal.SIGSTOP)
    resumption = threading.Timer(2, os.kill, (init_id, signal.SIGCONT))
    resumption.start()
    if not IS_CONTROL:
        os.kill(filer_id, signal.SIGKILL)
    try:
        print("read:", session.read_file("site\\plan.dwg"))
    except SMBError as error:
        print("error:", error)
        return error.name != "DISCONNECTED"
    finally:
        resumption.join()
    return False


run_scenario(check_open, *SMB_FLAGS)
