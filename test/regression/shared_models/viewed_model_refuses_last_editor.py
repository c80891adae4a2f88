"""After another office has viewed a shared model, its last editor cannot use it in an outage, and neither can any other office.

The editor gets the lease of Tower.rvt back, but not those of the members. In "burst" Bob never opens the model: he opens
six other .rvt files of its directory for writing, and changes none. Alice's link fails 10 s later.
Trigger: Bob's opens. --control leaves them out. plan.dwg gets the same view, and stays editable.
"""

import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, MODEL, append_line, create_model

CASES = ("view/", "burst/")
OTHER_FILES = [f"burst/Part{index}.rvt" for index in range(6)]


def edit_model(session, prefix):
    with session.open_file(prefix + LOG) as log:
        with session.open_file(prefix + MODEL) as model:
            model.write(model.read_all() + b"edit\n")
        append_line(log, b"edit\n")


def check_editor_outage(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    for prefix in CASES:
        alice.make_directory(prefix[:-1])
        create_model(alice, prefix)
        edit_model(alice, prefix)
    for path in ("view/plan.dwg", *OTHER_FILES):
        alice.write_file(path, b"first")
    cluster.wait_committed()
    time.sleep(5)
    cluster.read_tree(1)
    for paths in () if IS_CONTROL else (["view/plan.dwg", "view/" + MODEL], OTHER_FILES):
        for path in paths:
            bob.open_file(path).close()
        time.sleep(2)
    time.sleep(8)
    print(cluster.run_in_office(0, "locks", "--all").stdout)
    cluster.cut_link(0)
    time.sleep(5)
    require_condition(capture_status(alice.write_file, "view/plan.dwg", b"second") is None, "the lease of plan.dwg has not returned either")
    statuses = {prefix: [capture_status(edit_model, session, prefix) for session in (alice, bob)] for prefix in CASES}
    return [f"{prefix}: the last editor gets {own}, and the other office {other}" for prefix, (own, other) in statuses.items() if own]


run_scenario(check_editor_outage, *CLUSTER_FLAGS)
