"""Two offices have the same exclusive SMB byte-range lock at once, if it starts at 2^63 - 1 or above, or is in a log's viewer range.

One Samba server refuses the second lock in each case. Windows programs lock such a byte so that readers are not blocked.
Trigger: the offsets. --control uses 2^40.
"""

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, create_model
from harness.plainsamba import start_plain_samba
from harness.smb2client import ACCESS_READ, ACCESS_READ_WRITE

CASES = [(LOG, ACCESS_READ_WRITE, 0x7FFFFFFF), (LOG, ACCESS_READ_WRITE, 2**63 - 1), (LOG, ACCESS_READ_WRITE, 2**64 - 1), ("counter.bin", ACCESS_READ, 2**64 - 1)]


def list_double_grants(alice, bob):
    violations = []
    for path, access, offset in CASES:
        offset = 2**40 if IS_CONTROL else offset
        with alice.open_file(path, access) as first, bob.open_file(path, access) as second:
            first.lock_range(offset, 1)
            if (status := capture_status(second.lock_range, offset, 1)) is None:
                violations.append(f"{path}: both users have an exclusive lock on byte {offset:#x}")
            print(f"{path} at {offset:#x}: the second lock gets {status}")
    return violations


def create_files(session):
    create_model(session)
    session.write_file("counter.bin", b"0")


def check_locks(cluster):
    with start_plain_samba() as (_, connect):
        create_files(connect())
        require_condition(not list_double_grants(connect(), connect()), "one Samba server grants both locks too")
    create_files(alice := cluster.connect_user(0, "alice"))
    cluster.wait_committed()
    return list_double_grants(alice, cluster.connect_user(1, "bob"))


run_scenario(check_locks, *CLUSTER_FLAGS)
