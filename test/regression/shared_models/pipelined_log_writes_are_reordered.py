"""One client's consecutive writes to a shared model's log land in another order, because the filer discards their offsets.

Bob sends lines at consecutive offsets without waiting for each reply, as overlapped I/O and a client's write-behind do.
Nobody else writes meanwhile, and each write succeeds. Trigger: the file is a log that another office has written. --control uses eperms.dat.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, OWNERS, create_model

LINE_COUNT, LINE_BYTES = 200, 4


def check_order(cluster):
    create_model(cluster.connect_user(0, "alice"))
    cluster.wait_committed()
    lines = [b"%03d\n" % index for index in range(LINE_COUNT)]
    with cluster.connect_user(1, "bob").open_file(OWNERS if IS_CONTROL else LOG) as file:
        for request in [file.send_write(line, file.size + index * LINE_BYTES) for index, line in enumerate(lines)]:
            request.get_result()
        written = file.read_all()[file.size:]
    return [] if written == b"".join(lines) else [f"the lines are in the order {written.decode().split()[:40]}..."]


run_scenario(check_order, *CLUSTER_FLAGS)
