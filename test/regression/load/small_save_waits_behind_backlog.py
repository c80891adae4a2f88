"""A small save must commit ahead of larger ones: "saves by shortest remainder".

One user of office0 copies 600 files of 1 MB into a project. A colleague then saves a file of 50 kB in another directory,
and office1 polls it. With --control the same 600 MB are 60 files of 10 MB.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.load import MB, generate_content
from harness.processes import ALICE_UID, call_as

FILE_COUNT, FILE_BYTES = (60, 10 * MB) if IS_CONTROL else (600, MB)
DIRECTORY_COUNT = 60
MAX_DELAY_SECONDS = 10


def check_delay(cluster):
    os.mkdir(cluster.get_path(0, "budget"))
    write_file(cluster.get_path(0, "budget/costs.csv"), b"first")
    os.chmod(cluster.get_path(0, "budget/costs.csv"), 0o666)
    for index in range(DIRECTORY_COUNT):
        os.mkdir(cluster.get_path(0, f"survey{index}"))
    cluster.wait_committed()
    cluster.run_dev("cut", "office0")  # The copy then ends before its first upload, as one over a fast LAN nearly does.
    for index in range(FILE_COUNT):
        write_file(cluster.get_path(0, f"survey{index % DIRECTORY_COUNT}/photo{index}.jpg"), generate_content(index, FILE_BYTES))
    cluster.heal_link(0)
    time.sleep(3)
    content = generate_content("costs", 50_000)
    call_as(ALICE_UID, write_file, cluster.get_path(0, "budget/costs.csv"), content)
    save_time, backlog_count = time.monotonic(), cluster.get_primary_status(0)["uncommitted_count"]
    require_condition(backlog_count > FILE_COUNT * 0.8, f"only {backlog_count} changes are uncommitted")
    wait_until(lambda: read_file(cluster.get_path(1, "budget/costs.csv")) == content, 200, 0.2)
    delay_seconds = time.monotonic() - save_time
    print(f"office1 read the save after {delay_seconds:.1f} s; the backlog fell from {backlog_count} to {cluster.get_primary_status(0)['uncommitted_count']} meanwhile")
    return [f"a save of 50 kB was committed after {delay_seconds:.1f} s"] if delay_seconds > MAX_DELAY_SECONDS else []


run_scenario(check_delay, "--shards", "16", "--rtt", "100ms", "--link-rate", "50Mbit")
