"""The backlog of an outage must drain without cutting off its office.

The cut-off office0 makes 300 subdirectories in each of 50 directories. Its link has 50 Mbit/s, and 15,000 commits need about 10 MB.
With --control the 50 directories are new too, so that their directory leases cover the names.
"""

import os
import sys

from harness.backlog import check_drain
from harness.checks import IS_CONTROL
from harness.cluster import run_scenario


def create_directory(parent, index):
    os.mkdir(f"{parent}/sheet {index // 50}")


run_scenario(lambda cluster: check_drain(cluster, 15_000, create_directory, 50, IS_CONTROL), "--shards", "16", "--rtt", "100ms", "--link-rate", "50Mbit", *sys.argv[2 if IS_CONTROL else 1:])
