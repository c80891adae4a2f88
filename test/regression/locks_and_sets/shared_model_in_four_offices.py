"""Twelve users in four offices borrow elements of one model, synchronize and reload it, as on one file server.

Trigger: a failover in the middle of a synchronization. --control has none.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.worksharing import CLUSTER_FLAGS, start_replay


def run_replay(cluster):
    replay = start_replay(cluster)
    replay.require_progress("healthy", 3)
    replay.check_errors("healthy")
    if not IS_CONTROL:
        killed = []
        office = replay.inject_fault(lambda office: killed.append(cluster.kill_primary(office)))
        cluster.wait_serving(office, killed[0])
        cluster.restart_node(office, killed[0])
        replay.require_progress("failover")
        replay.check_errors("failover", office)
    replay.stop_users()
    cluster.wait_committed()
    return replay.check_outcome()


run_scenario(run_replay, *CLUSTER_FLAGS)
