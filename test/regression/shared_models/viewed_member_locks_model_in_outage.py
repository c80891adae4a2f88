"""An office that has only read a shared model keeps a member's lease for good, so its outage locks the model everywhere.

Alice edits the model. Bob opens the log, reads eperms.dat and closes both. His link fails 10 s later.
Trigger: Bob reads eperms.dat. With --control he reads Tower.rvt instead.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, MODEL, OWNERS, append_line, create_model


def edit_model(session):
    with session.open_file(LOG) as log:
        with session.open_file(MODEL) as model:
            model.write(model.read_all() + b"edit\n")
        append_line(log, b"edit\n")


def check_viewer_outage(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    create_model(alice)
    edit_model(alice)
    cluster.wait_committed()
    time.sleep(4)
    with bob.open_file(LOG):
        bob.read_file(MODEL if IS_CONTROL else OWNERS)
    bob.connection.disconnect()
    time.sleep(10)
    print(cluster.run_in_office(0, "locks", "--all").stdout)
    cluster.cut_link(1)
    time.sleep(5)
    status = capture_status(edit_model, alice)
    return [f"the connected office, which edited the model last, gets {status}"] if status else []


run_scenario(check_viewer_outage, *CLUSTER_FLAGS)
