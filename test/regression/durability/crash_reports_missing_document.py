"""Samba outlives a filer's file system for a moment, and meanwhile tells clients that existing documents are missing or denied.

One primary is killed, and another gets SIGTERM. The script extends that moment by pausing the first process of Samba's namespace,
and by delaying the filer's signal to it. An open must get no answer but the end of its connection. With --control the filers get no signal.
"""

import os
import pathlib
import signal
import subprocess
import threading

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import SMBError

DELAY_SECONDS = 3


def find_namespace_init(filer_id):
    children = [int(child) for task in pathlib.Path(f"/proc/{filer_id}/task").iterdir() for child in (task / "children").read_text().split()]
    found = [child for child in children if f"NSpid:\t{child}\t1\n" in pathlib.Path(f"/proc/{child}/status").read_text()]
    require_condition(len(found) == 1, f"the filer has {len(found)} children that begin a PID namespace, expected 1")
    return found[0]


def read_until_error(session, path, timer):
    try:
        while not timer.finished.is_set():
            session.read_file(path)
    except SMBError as error:
        return error.name
    except OSError:
        return "DISCONNECTED"
    return "SUCCESS"


def read_during_signal(cluster, office, signal_number):
    session = cluster.connect_user(office, "alice")
    session.make_directory(f"site{office}")
    session.write_file(path := f"site{office}\\plan.dwg", b"saved")
    filer_id = cluster.get_node_status(cluster.get_office_status(office)["primary"])["process_id"]
    init_id = find_namespace_init(filer_id)
    init_handle = os.pidfd_open(init_id)
    delay = f"inject=pidfd_send_signal:delay_enter={DELAY_SECONDS}s"
    with subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", delay, "-p", str(filer_id)], stderr=subprocess.PIPE) as tracer:
        require_condition(b"attached" in tracer.stderr.readline(), "strace has not attached to the filer")
        signal.pidfd_send_signal(init_handle, signal.SIGSTOP)
        resumption = threading.Timer(DELAY_SECONDS, signal.pidfd_send_signal, (init_handle, signal.SIGCONT))
        resumption.start()
        if not IS_CONTROL:
            os.kill(filer_id, signal_number)
        result = read_until_error(session, path, resumption)
        resumption.join()
        tracer.terminate()
    print(f"{signal_number.name}: {result}")
    return result


def check_results(cluster):
    results = {read_during_signal(cluster, 0, signal.SIGKILL), read_during_signal(cluster, 1, signal.SIGTERM)}
    return not results <= {"SUCCESS", "DISCONNECTED"}


run_scenario(check_results, *SMB_FLAGS)
