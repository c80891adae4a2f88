"""The office that has the lease on a shared model continues in an outage, and the others then get all its changes.

Trigger: a cut in the middle of a synchronization that ends within the lease term. --control has no cut.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.worksharing import CLUSTER_FLAGS, start_replay


def run_replay(cluster):
    replay = start_replay(cluster)
    replay.require_progress("healthy", 1)
    if not IS_CONTROL:
        office = replay.inject_fault(cluster.cut_link)
        replay.require_progress("holder cut off", users=[user for user in replay.users if user.office == office])
        cluster.heal_link(office)
        replay.require_progress("healed")
    replay.check_errors("cut")
    replay.stop_users()
    cluster.wait_committed()
    return replay.check_outcome()


run_scenario(run_replay, *CLUSTER_FLAGS)
