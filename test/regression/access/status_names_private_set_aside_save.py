"""`leasefs status` shows every local user the name of a set-aside save in a directory of mode 0700.

The save's bytes are damaged on both filers during an outage. With --control they stay intact.
"""

import os

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import MIB, write_file
from harness.guards import run_and_print
from harness.processes import ALICE_UID, BOB_UID, call_as
from harness.reverts import run_and_commit

NODES, PATH = ("office0-a", "office0-b"), "private/dismissal-of-bob.docx"


def damage_bytes(directory, text):
    for path in directory.rglob("*"):
        if path.is_file() and (offset := path.read_bytes().find(text)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(len(text)))


def check_status(cluster):
    content = os.urandom(3 * MIB)
    run_and_commit(cluster, ALICE_UID, f"mkdir -m 700 private; echo first > {PATH}")
    cluster.cut_link(0)
    call_as(ALICE_UID, write_file, cluster.get_path(0, PATH), content)
    cluster.stop_filers(0)
    for node in NODES:
        if not IS_CONTROL:
            damage_bytes(cluster.get_data_directory(node), content[MIB:MIB + 64])
        cluster.run_dev("start", node, "--no-wait")
    cluster.heal_link(0)
    cluster.wait_serving(0)
    if not IS_CONTROL:
        require_condition(wait_until(lambda: cluster.get_primary_status(0).get("set_aside"), 90, 1), "no save is set aside after 90 s")
    return "dismissal" in run_and_print(cluster, 0, "status", uid=BOB_UID).stdout


run_scenario(check_status)
