"""An office that is cut off after a program has opened dozens of files for writing blocks few other files, and none after 3 s.

A cut during the burst may block files of the same type in its directory. With --control the link is cut 10 s after the opens.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file, open_and_close, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as

OTHER_NAMES = ("report.pdf", "nested/part.dwg")
# The delay of the cut, and the names that must then be free, by office.
CASES = {0: (0, (*OTHER_NAMES, "new.dwg")), 3: (3, (*OTHER_NAMES, "new.dwg", "part40.dwg", "part41.dwg"))}


def check_unopened_files(cluster):
    os.umask(0)
    for office in CASES:
        os.makedirs(cluster.get_path(2, f"site{office}/nested"))
        for name in (*OTHER_NAMES, *(f"part{index}.dwg" for index in range(42))):
            call_as(0, write_file, cluster.get_path(2, f"site{office}/{name}"), b"part")
    cluster.wait_committed()
    cluster.run_command("drain", "--office", "office2")
    for office, (delay_seconds, _) in CASES.items():
        program = Program(ALICE_UID)
        for index in range(36):
            program.call(edit_file, cluster.get_path(office, f"site{office}/part{index}.dwg"), b"")
        time.sleep(10 if IS_CONTROL else delay_seconds)
        cluster.cut_link(office)
    time.sleep(5)
    paths = [f"site{office}/{name}" for office, (_, names) in CASES.items() for name in names]
    results = {path: try_call_as(BOB_UID, open_and_close, cluster.get_path(1, path), os.O_RDWR | os.O_CREAT) for path in paths}
    return [f"{path}, which the cut-off office has never opened, gives {result}" for path, result in results.items() if result in ("EACCES", "EROFS")]


run_scenario(check_unopened_files, "--offices", "4")
