"""In an outage a paired office keeps saving (C7), and EROFS means that a call was not applied (C12).

A user of the cut-off office0 copies files into a new directory, and renames that. An engineer saves an open document meanwhile.
To reach the size quickly, each of the 600 files has an extended attribute of 65,000 bytes. With --control there are 300.
The standby must stay in sync. With FILE_COUNT=9000, its return takes so long that saves fail.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import save_through_descriptor, write_file
from harness.load import BackgroundCall, generate_content, time_call

FILE_COUNT = 300 if IS_CONTROL else int(os.environ.get("FILE_COUNT", "600"))
STREAM_BYTES = int(os.environ.get("STREAM_BYTES", "65000"))
TRIMMED_LOG_MESSAGE = "the standby lags by more than the log holds"


def create_file(cluster, index):
    with open(cluster.get_path(0, f"site/New folder/photo{index}.png"), "wb", buffering=0) as file:
        file.write(generate_content(index, 300))
        if STREAM_BYTES:
            os.setxattr(file.fileno(), "user.thumbnail", generate_content(f"thumbnail{index}", STREAM_BYTES))


def check_rename(cluster):
    for name in ("site", "plans"):
        os.mkdir(cluster.get_path(0, name))
    write_file(cluster.get_path(0, "plans/plan.txt"), b"plan")
    cluster.wait_committed()
    descriptor = os.open(cluster.get_path(0, "plans/plan.txt"), os.O_RDWR)
    cluster.cut_link(0)
    os.mkdir(cluster.get_path(0, "site/New folder"))
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda index: create_file(cluster, index), range(FILE_COUNT)))
    rename, violations = BackgroundCall(os.rename, cluster.get_path(0, "site/New folder"), cluster.get_path(0, "site/survey")), []
    while rename.is_alive():
        time.sleep(0.5)
        result, seconds = time_call(save_through_descriptor, descriptor, b" edited")
        if isinstance(result, str):
            violations.append(f"the save of the open, leased document fails with {result} after {seconds:.1f} s")
    print(f"the rename: {rename.result or 'success'} after {rename.duration_seconds:.1f} s", *cluster.search_log("office0-a", "lost the standby"), sep="\n")
    for node in ("office0-a", "office0-b"):
        violations += cluster.search_log(node, TRIMMED_LOG_MESSAGE)
    cluster.heal_link(0)
    cluster.wait_committed(200)
    if rename.result and (names := os.listdir(cluster.get_path(1, "site"))) != ["New folder"]:
        violations.append(f"the rename failed with {rename.result}, but office1 lists {names}")
    return violations


run_scenario(check_rename, "--link-rate", "1Gbit")
