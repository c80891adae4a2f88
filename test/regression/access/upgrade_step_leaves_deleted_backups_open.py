"""A document that only its own ACL protects is moved into a private directory before the upgrade from 0.5.0, as CHANGELOG.md tells.
The upgrade still opens its deleted swap file, backup and journal, which nobody can restrict or remove.

With --control the nodes restart with the program of 0.5.0.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.releases import build_release
from harness.reverts import run_and_commit
from harness.smb import ALICE_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, EVERYONE_SID

INHERIT_FLAGS, SMB_ALICE_UID, SMB_BOB_UID = 3, 61001, 61002
AUXILIARY_PATHS = ("job/pay.txt~", "job/.pay.txt.swp", "job/pay.db-journal")
PRESENT_PROGRAM = os.path.abspath(os.environ["LEASEFS"])
os.environ["LEASEFS"] = build_release("c2f7336e")


def check_upgrade(cluster):
    def list_readable():
        return [path for path in AUXILIARY_PATHS if cluster.run_in_office(1, "download", f"/{path}", uid=SMB_BOB_UID, check=False).stdout == "secret"]

    def restart_node(node):
        cluster.run_dev("kill", node)
        if not IS_CONTROL:
            (cluster.get_config_path(node).parent / "leasefs").symlink_to(PRESENT_PROGRAM)
        cluster.run_dev("start", node)

    alice = cluster.connect_user(0, "alice")
    alice.make_directory("job")
    alice.set_dacl("job", [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
    for path in ("job/pay.txt", "job/pay.db"):
        alice.write_file(path, b"")
        alice.set_dacl(path, [(0, 0, ACCESS_ALL, ALICE_SID)])
    for path in AUXILIARY_PATHS:
        alice.write_file(path, b"secret")
    cluster.wait_committed()
    for path in AUXILIARY_PATHS:
        alice.delete_file(path)
    run_and_commit(cluster, SMB_ALICE_UID, "mkdir -m 700 job/private; mv job/pay.txt job/pay.db job/private/")
    require_condition(not list_readable(), "Bob can read an auxiliary file before the upgrade")
    restart_node("hub0")
    for office in (0, 1):
        status = cluster.get_office_status(office)
        for node in (status["standby"], status["primary"]):
            restart_node(node)
            cluster.wait_paired(office)
        cluster.wait_serving(office)
    cluster.wait_committed()
    return [f"Bob downloads {path}" for path in list_readable()]


run_scenario(check_upgrade, *SMB_FLAGS, "--rtt", "10ms")
