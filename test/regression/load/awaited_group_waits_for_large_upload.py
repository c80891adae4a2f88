"""A write-open of a small file set must not wait for the upload of an unrelated large file.

office0 has saved a large file, for which office1 waits. office0 then saves three members of a shapefile, of 100 kB each,
and office2 opens that shapefile for writing. With --control office0 saves one member of 300 kB instead.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import open_and_close, read_file, write_file
from harness.load import BackgroundCall, generate_content, hash_file, time_call, write_large_file

LARGE_FILE_MB = int(os.environ.get("LARGE_FILE_MB", "500"))
MAX_WAIT_SECONDS = 10
MEMBERS = ("gis/site.shp", "gis/site.shx", "gis/site.dbf")


def check_wait(cluster):
    for name in ("gis", "scans"):
        os.mkdir(cluster.get_path(0, name))
    for name in (*MEMBERS, "scans/bridge.e57"):
        write_file(cluster.get_path(0, name), b"first")
    cluster.wait_committed()
    time.sleep(4)
    expected_hash = write_large_file(cluster.get_path(0, "scans/bridge.e57"), 1, LARGE_FILE_MB)
    large_open = BackgroundCall(hash_file, cluster.get_path(1, "scans/bridge.e57"), "r+b")
    time.sleep(3)
    saved = {MEMBERS[0]: generate_content(0, 300_000)} if IS_CONTROL else {name: generate_content(name, 100_000) for name in MEMBERS}
    for name, content in saved.items():
        write_file(cluster.get_path(0, name), content)
    time.sleep(3)
    require_condition(large_open.is_alive(), "the large upload has ended too early")
    result, wait_seconds = time_call(open_and_close, cluster.get_path(2, MEMBERS[0]))
    print(f"office2's write-open of {MEMBERS[0]}: {result} after {wait_seconds:.1f} s")
    large_open.join(240)
    print(f"office1's write-open and read of the large file took {large_open.duration_seconds:.1f} s")
    require_condition(large_open.result == expected_hash, f"office1 has read {large_open.result}, expected {expected_hash}")
    require_condition(all(read_file(cluster.get_path(2, name)) == content for name, content in saved.items()), "office2 has read other bytes")
    return [f"a write-open of 300 kB: {result} after {wait_seconds:.1f} s"] if result != "opened" or wait_seconds > MAX_WAIT_SECONDS else []


run_scenario(check_wait, "--offices", "3", "--rtt", "100ms", "--link-rate", "50Mbit")
