"""An office that is cut off just after a program has opened some files for writing blocks the directory's other files.

With --control the link is cut 10 s after the opens.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import edit_file, open_and_close, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as


def check_unopened_files():
    with start_cluster("--offices", "3") as cluster:
        call_as(0, os.mkdir, cluster.get_path(2, "site"))
        for index in range(12):
            call_as(0, write_file, cluster.get_path(2, f"site/part{index}.dwg"), b"part")
        cluster.wait_committed()
        cluster.run_command("drain", "--office", "office2")
        program = Program(ALICE_UID)
        for index in range(6):
            program.call(edit_file, cluster.get_path(0, f"site/part{index}.dwg"), b"")
        time.sleep(10 if IS_CONTROL else 0)
        cluster.cut_link(0)
        time.sleep(15)
        results = {name: try_call_as(BOB_UID, open_and_close, cluster.get_path(1, "site/" + name), os.O_RDWR | os.O_CREAT) for name in ("part10.dwg", "part11.dwg", "new.dwg")}
        print("write-opens in office1 of names that office0 has never opened:", results)
        print(cluster.run_command("locks", "/site/part11.dwg", "--office", "office1").stdout)
        return not {"EACCES", "EROFS"}.isdisjoint(results.values())


run_script(check_unopened_files)
