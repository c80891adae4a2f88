"""One user rewrites 110 files within seconds, and no alert fires, because the link commits fewer than 100 of them in 70 s.

1 MiB at 10 Mbit/s takes as long as 5 MiB on the default link of 50 Mbit/s. With --control the link stays at 1 Gbit/s.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import MIB, write_file
from harness.processes import BOB_UID, call_as

FILE_COUNT = 110


def encrypt_files(paths):
    for path in paths:
        with open(path, "r+b") as file:
            size = len(file.read())
            file.seek(0)
            file.write(os.urandom(size))


def check_alert(cluster):
    directory = cluster.get_mount(0) / "bridge"
    directory.mkdir()
    paths = [directory / f"{index}.dwg" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, os.urandom(MIB))
        path.chmod(0o666)
    cluster.wait_committed()
    if not IS_CONTROL:
        cluster.run_dev("link", "office0", "--link-rate", "10Mbit")
    start = time.monotonic()
    call_as(BOB_UID, encrypt_files, paths)
    rewrite_seconds = time.monotonic() - start
    require_condition(rewrite_seconds < 50, f"the rewrites took {rewrite_seconds:.0f} s, expected under 50 s")
    cluster.wait_committed(130)
    commit_seconds = time.monotonic() - start
    save_count = len(cluster.query_office(0, "activity", "--user", BOB_UID, "--action", "save", "--limit", 1000)["changes"])
    require_condition(save_count == FILE_COUNT, f"the activity log has {save_count} saves, expected {FILE_COUNT}")
    has_alert = wait_until(lambda: cluster.query_office(0, "user", "list")["alerts"], 22, 1)
    print(f"{FILE_COUNT} files rewritten in {rewrite_seconds:.1f} s and committed after {commit_seconds:.0f} s; alert: {has_alert}")
    return not has_alert


run_scenario(check_alert, "--offices", "1", "--link-rate", "1Gbit")
