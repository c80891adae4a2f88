"""After a failover, a write-open fails with EIO for a failed save whose error the user has had, although the user has reread the file.

The save fails while the primary reaches neither the standby nor the hub. With --control there is no failover.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, run_script
from harness.cluster import start_cluster
from harness.files import edit_file, open_and_close, write_file
from harness.processes import ALICE_UID, Program, call_as, try_call_as


def check_write_open():
    with start_cluster() as cluster:
        path = cluster.get_path(0, "plan.dwg")
        call_as(ALICE_UID, write_file, path, b"old")
        cluster.wait_committed()
        editor = Program(ALICE_UID)
        descriptor = editor.call(os.open, path, os.O_RDWR)
        editor.call(os.pwrite, descriptor, b"new", 0)
        standby = cluster.get_office_status(0)["standby"]
        cluster.cut_link(0)
        cluster.run_command("dev", "kill", standby)
        error = capture_error(editor.call, os.fsync, descriptor)
        print("fsync:", error, "close:", capture_error(editor.call, os.close, descriptor))
        require_condition(error is not None, "the fsync has succeeded")
        cluster.heal_link(0)
        cluster.run_command("dev", "start", standby)
        cluster.wait_paired(0)
        cluster.wait_committed()
        print("reread through a write handle:", call_as(ALICE_UID, edit_file, path, b""))
        time.sleep(1)
        if not IS_CONTROL:
            cluster.fail_over(0)
        results = [try_call_as(ALICE_UID, open_and_close, path) for _ in range(2)]
        print("two write-opens:", results)
        return "EIO" in results


run_script(check_write_open)
