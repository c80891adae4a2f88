"""A client opens a named stream with FILE_DELETE_ON_CLOSE while another office has the file open. The open succeeds, and the stream stays.

With --control the other office only reads the file.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_DELETE, ACCESS_READ, ACCESS_READ_WRITE, OPTION_DELETE_ON_CLOSE

STREAM_PATH = "plan.dwg:Zone.Identifier"


def check_stream(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    for path in ("plan.dwg", STREAM_PATH):
        alice.write_file(path, b"contents")
    cluster.wait_committed()
    with bob.open_file("plan.dwg", ACCESS_READ if IS_CONTROL else ACCESS_READ_WRITE):
        file = capture_status(lambda: alice.open_file(STREAM_PATH, ACCESS_DELETE, options=OPTION_DELETE_ON_CLOSE))
        if isinstance(file, str):
            return []
        print("close:", capture_status(file.close))
        return ["the stream exists after its deletion"] * isinstance(capture_status(alice.read_file, STREAM_PATH), bytes)


run_scenario(check_stream, "--smb")
