"""An office loses the lease on a shared model that it has changed in an outage, and the other offices go on.

Its uncommitted changes must all be in one whole copy, none in the model, and their users must get an error.
Trigger: a cut in the middle of a synchronization that outlasts the lease. --control has no cut.
"""

import collections
import re

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_READ
from harness.worksharing import BACKUP, CLUSTER_FLAGS, LOG, MODEL, OWNERS, start_replay


def find_changes(session, paths):
    return {change.decode() for path in paths for change in re.findall(rb"(?:alice|bob|user\d+)-\d+", session.read_file(path))}


def check_lost_changes(replay, office, conflicts):
    session = replay.connect(office, "alice")
    stems = [name.removesuffix("_backup") for name in session.list_directory("") if name.endswith("_backup") and name != BACKUP]
    require_condition(len(stems) == 1, f"expected one copy of {BACKUP}, found {stems}")
    applied, copied = (find_changes(session, (stem + path.removeprefix("Tower") for path in (MODEL, OWNERS, LOG))) for stem in ("Tower", *stems))
    with session.open_file(f"{stems[0]}.rvt", ACCESS_READ) as model:
        replay.check_model("a viewer of the copy", session, model, directory=f"{stems[0]}_backup")
    if lone := [conflict["copy_path"] for conflict in conflicts if stems[0] not in conflict["copy_path"] and conflict["cause"] == "lease-lost"]:
        replay.violations.append(f"members have copies of their own: {lone}")
    lost = [change for change in replay.optional_changes if change not in applied]
    print(f"acknowledged and not applied: {lost}; causes of the copies: {collections.Counter(conflict['cause'] for conflict in conflicts)}")
    require_condition(lost, "the office has had no uncommitted change")
    if later := applied.intersection(replay.optional_changes[replay.optional_changes.index(lost[0]):]):
        replay.violations.append(f"{later} have taken effect without the earlier change {lost[0]}")
    replay.check_changes("a viewer", "the copy", lost, copied)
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
        check_lost_changes(replay, office, cluster.list_conflicts())
    return replay.check_outcome()


run_scenario(run_replay, *CLUSTER_FLAGS, "--lease-term", "15s")
