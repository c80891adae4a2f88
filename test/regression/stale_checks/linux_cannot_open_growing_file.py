"""Linux 6.1's SMB client cannot open a file for reading while a colleague appends 4 KiB every 5 ms: each open gets EBUSY, also after actimeo.

With --control the colleague overwrites the same range, so the size is constant.
"""

import threading

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

BLOCK = b"x\n" * 2048
OPEN_COUNT = 8


def write_blocks(file, stop_event):
    offset = 0
    while not stop_event.wait(0.005):
        file.write(BLOCK, offset)
        offset += 0 if IS_CONTROL else len(BLOCK)


def check_opens(cluster):
    bob, stop_event = cluster.connect_user(0, "bob"), threading.Event()
    for name in ("first.txt", "solver.log"):
        bob.write_file(name, BLOCK)
    with start_guest() as guest, bob.open_file("solver.log") as log:
        guest.mount_share("/share", cluster, 0, "alice")
        guest.run_script("head -n 1 /share/first.txt")
        (writer := threading.Thread(target=write_blocks, args=(log, stop_event), daemon=True)).start()
        results = [guest.try_script("sleep 1.5; head -n 1 /share/solver.log") for _ in range(OPEN_COUNT)]
        stop_event.set()
        writer.join()
    errors = [output for status, output in results if status != 0]
    return [f"{len(errors)} of {OPEN_COUNT} read-only opens fail: {errors[0]}"] if errors else []


run_scenario(check_opens, *SMB_FLAGS)
