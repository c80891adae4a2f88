"""Each append by a caching SMB client adds a second copy of the last page of a shared model's log.

Linux 6.1's client reads the log and appends one line, three times. It has been granted write caching, so it writes back the whole
page from its start, and the filer puts that at the end. The environment variable SMB_GUEST names the guest's image.
Trigger: the client may cache. --control mounts with nolease. An ordinary file gets each line once.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, FIRST_LINE, LOG, append_line, create_model
from harness.smbguest import start_guest

ORDINARY_LOG = "Tower_backup/ordinary.txt"
LINES = [f"alice {index}" for index in range(3)]


def check_appends(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    create_model(alice)
    alice.write_file(ORDINARY_LOG, FIRST_LINE)
    cluster.wait_committed()
    for path in (LOG, ORDINARY_LOG):
        with bob.open_file(path) as log:
            append_line(log, b"bob\n")
    cluster.wait_committed()
    with start_guest() as guest:
        guest.mount_share("/share", cluster, 0, "alice", ",nolease" if IS_CONTROL else "")
        for path in (LOG, ORDINARY_LOG):
            for line in LINES:
                guest.run_script(f"cat /share/{path} > /dev/null; echo {line} >> /share/{path}")
                time.sleep(2)
    cluster.wait_committed()
    expected = FIRST_LINE + "".join(f"{line}\n" for line in ("bob", *LINES)).encode()
    require_condition(bob.read_file(ORDINARY_LOG) == expected, "the appends to an ordinary file are wrong too")
    content = bob.read_file(LOG)
    return [f"the log has {content}, expected {expected}"] if content != expected else []


run_scenario(check_appends, *CLUSTER_FLAGS)
