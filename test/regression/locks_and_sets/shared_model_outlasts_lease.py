"""An office loses the lease on a shared model that it has changed in an outage, and the other offices go on.

Its uncommitted changes must all be in conflict copies, none in the model, and their users must get an error.
Trigger: a cut in the middle of a synchronization that outlasts the lease. --control has no cut.
"""

import re

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.worksharing import BACKUP, CLUSTER_FLAGS, LOG, MODEL, OWNERS, start_replay


def find_changes(session, paths):
    return {change.decode() for path in paths for change in re.findall(rb"(?:alice|bob|user\d+)-\d+", session.read_file(path))}


def check_lost_changes(replay, office):
    session = replay.connect(office, "alice")
    paths = [*session.list_directory(""), *(f"{BACKUP}/{name}" for name in session.list_directory(BACKUP))]
    applied, copied = find_changes(session, (MODEL, OWNERS, LOG)), find_changes(session, (path for path in paths if " (conflict, " in path))
    lost = [change for change in replay.optional_changes if change not in applied]
    print(f"acknowledged and not applied: {lost}; {sum(' (conflict, ' in path for path in paths)} copies")
    require_condition(lost, "the office has had no uncommitted change")
    if later := applied.intersection(replay.optional_changes[replay.optional_changes.index(lost[0]):]):
        replay.violations.append(f"{later} have taken effect without the earlier change {lost[0]}")
    replay.check_changes("a viewer", "the conflict copies", lost, copied)
    if unaware := [user.name for user in replay.users if user.office == office and user.reopen_count == 0]:
        replay.violations.append(f"{unaware} have continued without an error")


def run_replay(cluster):
    def cut_link(office):
        replay.optional_changes = replay.last_changes if replay.last_office == office else []
        replay.last_office, replay.last_changes = office, replay.optional_changes
        cluster.run_dev("cut", f"office{office}")

    replay = start_replay(cluster)
    replay.require_progress("healthy", 1)
    if not IS_CONTROL:
        office = replay.inject_fault(cut_link)
        replay.require_progress("expired", users=[user for user in replay.users if user.office != office])
        cluster.heal_link(office)
        replay.require_progress("healed")
        replay.check_errors("cut", office)
    replay.stop_users()
    cluster.wait_committed()
    if not IS_CONTROL:
        check_lost_changes(replay, office)
    return replay.check_outcome()


run_scenario(run_replay, *CLUSTER_FLAGS, "--lease-term", "15s")
