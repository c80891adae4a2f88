"""A participant reads a member of a shared model and saves it, and the version that it has read becomes a conflict copy.

Trigger: twelve users take turns. --control has one.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.worksharing import CLUSTER_FLAGS, start_replay


def run_replay(cluster):
    replay = start_replay(cluster, 1 if IS_CONTROL else None)
    replay.require_progress("healthy", 3)
    replay.stop_users()
    cluster.wait_committed()
    # The first save of each member replaces a version that no participant has written.
    copies = [conflict for conflict in cluster.list_conflicts() if not conflict["listed"] or ", version 1)" not in conflict["copy_path"]]
    return [f"copy {conflict['copy_path']}" for conflict in copies]


run_scenario(run_replay, *CLUSTER_FLAGS)
