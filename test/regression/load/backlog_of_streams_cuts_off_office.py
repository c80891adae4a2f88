"""The backlog of an outage must not cut off its office, or refuse other offices.

2,000 small files have two extended attributes of 65,000 bytes each, as named streams are stored. The link has 50 Mbit/s.
With --control the same bytes are the files' contents.
"""

import os
import sys

from harness.backlog import check_drain
from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.load import generate_content

STREAM_COUNT, STREAM_BYTES = int(os.environ.get("STREAM_COUNT", "2")), int(os.environ.get("STREAM_BYTES", "65000"))


def save_file(directory, index):
    with open(f"{directory}/photo{index}.png", "wb", buffering=0) as file:
        file.write(generate_content(index, 300))
        for name in (f"user.stream{number}" for number in range(STREAM_COUNT)):
            if IS_CONTROL:
                file.write(generate_content(f"{index}{name}", STREAM_BYTES))
            else:
                os.setxattr(file.fileno(), name, generate_content(f"{index}{name}", STREAM_BYTES))


run_scenario(lambda cluster: check_drain(cluster, 2000, save_file), "--shards", "16", "--rtt", "100ms", "--link-rate", "50Mbit", *sys.argv[2 if IS_CONTROL else 1:])
