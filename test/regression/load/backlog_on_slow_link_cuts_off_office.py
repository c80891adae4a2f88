"""The backlog of an outage must drain on a slow link, and must not cut off its office.

3,000 new files of 300 bytes are 1 MB, or 4 s of a link of 2 Mbit/s. With --control 60 files have those bytes.
"""

import os

from harness.backlog import check_drain
from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.load import generate_content

FILE_COUNT, FILE_BYTES = (60, 15_000) if IS_CONTROL else (3000, 300)


def save_file(directory, index):
    write_file(f"{directory}/photo{index}.png", generate_content(index, FILE_BYTES))


run_scenario(lambda cluster: check_drain(cluster, FILE_COUNT, save_file), "--shards", "16", "--rtt", "100ms", "--link-rate", os.environ.get("LINK_RATE", "2Mbit"))
