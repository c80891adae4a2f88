"""After a failover, the office that has a shared model's lease cannot use the model in an outage, and neither can any other office.

Alice has created the model, and Bob's office then edits it. Its primary fails before the outage, or with --during in it.
Both filers are in sync again when Bob continues.
Trigger: the failover. --control has none. plan.dwg has the same history, and stays editable.
"""

import sys
import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, MODEL, append_line, create_model

IS_DURING_OUTAGE = "--during" in sys.argv


def edit_file(session, path):
    with session.open_file(path) as file:
        file.write(file.read_all() + b"edit\n")


def edit_model(session):
    with session.open_file(LOG) as log:
        edit_file(session, MODEL)
        append_line(log, b"edit\n")


def check_holder(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    create_model(alice)
    alice.write_file("plan.dwg", b"first")
    cluster.wait_committed()
    time.sleep(4)
    cluster.read_tree(1)
    edit_model(bob)
    edit_file(bob, "plan.dwg")
    cluster.wait_committed()
    time.sleep(2)
    if IS_DURING_OUTAGE:
        cluster.cut_link(1)
    if not IS_CONTROL:
        cluster.restart_node(1, cluster.fail_over(1))
    time.sleep(6)
    cluster.read_tree(1)
    print(cluster.run_in_office(0, "locks", "--all").stdout)
    cluster.cut_link(1)
    time.sleep(3)
    bob = cluster.connect_user(1, "bob")
    require_condition(capture_status(edit_file, bob, "plan.dwg") is None, "the office cannot edit plan.dwg either")
    own, other = capture_status(edit_model, bob), capture_status(edit_model, alice)
    return [f"the office that has the lease gets {own}, and the other office {other}"] if own else []


run_scenario(check_holder, *CLUSTER_FLAGS)
