"""The primary dies while an fsync waits for the standby. The program gets a lost connection, so the outcome is unknown.
The head is the whole save or the previous version, both offices agree, and the previous version stays in the history.

The standby is paused for 0.3 s. With --control the primary dies before the fsync, and the save must not become the head.
"""

import os
import signal
import time

from harness.checks import IS_CONTROL, capture_error, run_script
from harness.cluster import start_cluster
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, Program, call_as
from harness.versions import restore_each_version


def check_failed_save():
    with start_cluster() as cluster:
        path = cluster.get_path(0, "plan.dwg")
        call_as(0, write_file, path, b"old")
        cluster.wait_committed()
        office = cluster.get_office_status(0)
        primary_pid, standby_pid = (cluster.get_node_status(office[role])["process_id"] for role in ("primary", "standby"))
        editor = Program(ALICE_UID)
        descriptor = editor.call(os.open, path, os.O_RDWR)
        editor.call(os.pread, descriptor, 100, 0)
        editor.call(os.pwrite, descriptor, b"new", 0)
        time.sleep(0.5)
        if IS_CONTROL:
            os.kill(primary_pid, signal.SIGKILL)
            time.sleep(0.3)
            editor.start_call(os.fsync, descriptor)
        else:
            os.kill(standby_pid, signal.SIGSTOP)
            editor.start_call(os.fsync, descriptor)
            time.sleep(0.3)
            os.kill(primary_pid, signal.SIGKILL)
            os.kill(standby_pid, signal.SIGCONT)
        error = capture_error(editor.finish_call)
        cluster.wait_serving(0, office["primary"])
        cluster.wait_committed()
        head = call_as(0, read_file, cluster.get_path(1, "plan.dwg"))
        print(f"fsync: {error}; head in office1: {head}")
        local_content = call_as(0, read_file, path)
        editor.exit()
        call_as(ALICE_UID, write_file, path, b"repeated")  # Her next save ends the lock that the failover has kept.
        cluster.wait_committed()
        history = restore_each_version(cluster, 0, "plan.dwg")
        checks = {
            f"fsync returns {error}": error in ("ECONNABORTED", "ENOTCONN", "EIO"),
            f"the head is {head}": head == b"old" or head == b"new" and not IS_CONTROL,
            f"office0 has {local_content}, office1 {head}": local_content == head,
            f"the history is {history}": b"old" in history and set(history[history.index(b"old"):]) <= {b"old", head, b"repeated"},
        }
        return [violation for violation, is_correct in checks.items() if not is_correct]


run_script(check_failed_save)
