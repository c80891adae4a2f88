"""A read-only share has replaced `smb.share`, which hides the whole tree. A filer with an empty disk that serves within 2 s of its start
exports the whole tree under that name, writable, although it has reached the hub.

With --control it takes over 6 s after its start.
"""

import time

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.guards import SETTINGS_DELAY_SECONDS, add_share
from harness.processes import ALICE_UID
from harness.reverts import run_and_commit
from harness.smb import SMB_FLAGS
from harness.smb2client import Connection, Session

ATTEMPT_COUNT, PROBE_SECONDS = 3, 6


def check_shares(cluster):
    def probe_share():
        connection = Connection(status["offices"][0]["smb_port"], timeout_seconds=3)
        try:
            session = Session(connection, "bob", status["smb_password"])
            if capture_error(session.read_file, "hr/pay.txt") == b"secret\n":
                violations.add("Bob reads hr/pay.txt, which no share exports")
            if capture_error(session.write_file, "standards/a.txt", b"changed") is None:
                violations.add("Bob overwrites standards/a.txt, whose share is read-only")
        finally:
            connection.disconnect()

    run_and_commit(cluster, ALICE_UID, "mkdir hr standards; echo secret > hr/pay.txt; echo public > standards/a.txt")
    add_share(cluster, "standards", "projects", "--read-only", "--replace")
    status, violations = cluster.get_status(), set()
    for _ in range(ATTEMPT_COUNT):
        standby = cluster.get_office_status(0)["standby"]
        cluster.run_dev("wipe", standby)
        cluster.restart_node(0, standby)
        time.sleep(SETTINGS_DELAY_SECONDS if IS_CONTROL else 0)
        primary, end_time = cluster.kill_primary(0), time.monotonic() + PROBE_SECONDS
        while time.monotonic() < end_time:
            capture_error(probe_share)
            time.sleep(0.05)
        if violations:
            break
        cluster.restart_node(0, primary)
    return sorted(violations)


run_scenario(check_shares, *SMB_FLAGS, "--offices", "1")
