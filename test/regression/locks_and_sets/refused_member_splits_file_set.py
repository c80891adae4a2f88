"""A program extends the three members of a shapefile. A quota refuses its first write to the last one, and it closes them all.

No office may get the two other members as current. With --control one byte of the last member is written before the refusal.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import write_file

NAMES = ("roads.shp", "roads.shx", "roads.dbf")


def check_set(cluster):
    os.mkdir(cluster.get_path(0, "gis"))
    for name in NAMES:
        write_file(cluster.get_path(0, f"gis/{name}"), b"o" * 1000)
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "gis", "1MB")
    time.sleep(3)
    descriptors = [os.open(cluster.get_path(0, f"gis/{name}"), os.O_RDWR) for name in NAMES]
    for descriptor in descriptors:
        os.read(descriptor, 1000)
    if IS_CONTROL:
        os.write(descriptors[-1], b"n")
    results = [capture_error(os.write, descriptor, b"n" * 495_000) for descriptor in descriptors]
    require_condition(results[-1] == "ENOSPC", f"the writes gave {results}")
    print("writes:", results, "closes:", [capture_error(os.close, descriptor) for descriptor in descriptors])

    def get_sizes():
        return [os.path.getsize(cluster.get_path(1, f"gis/{name}")) for name in NAMES]

    is_split = wait_until(lambda: len(set(get_sizes())) > 1, 20, 0.5)
    return [f"the other office has the sizes {get_sizes()}"] * is_split


run_scenario(check_set, "--rtt", "10ms")
