"""A save of a shapefile whose last member a quota refuses."""

import os
import time

from harness.checks import capture_error, require_condition
from harness.files import write_file

NAMES = ("roads.shp", "roads.shx", "roads.dbf")


def save_until_refusal(cluster, starts_last_member=False):
    """Extends each member in office0, and closes them all. With starts_last_member one byte of the last is written before its refusal."""
    os.mkdir(cluster.get_path(0, "gis"))
    for name in NAMES:
        write_file(cluster.get_path(0, f"gis/{name}"), b"o" * 1000)
    cluster.wait_committed()
    cluster.run_in_office(0, "quota", "set", "gis", "1MB")
    time.sleep(3)
    descriptors = [os.open(cluster.get_path(0, f"gis/{name}"), os.O_RDWR) for name in NAMES]
    for descriptor in descriptors:
        os.read(descriptor, 1000)
    if starts_last_member:
        os.write(descriptors[-1], b"n")
    results = [capture_error(os.write, descriptor, b"n" * 495_000) for descriptor in descriptors]
    require_condition(results[-1] == "ENOSPC", f"the writes gave {results}")
    print("writes:", results, "closes:", [capture_error(os.close, descriptor) for descriptor in descriptors])


def get_sizes(cluster):
    """Returns the size of each member in office1."""
    return [os.path.getsize(cluster.get_path(1, f"gis/{name}")) for name in NAMES]
