"""In an office that a share excludes, an ordinary user opens a listed copy of a file in the share. The hub resolves its relocated name,
"[TAG] NAME", in any directory, and `conflicts list --all` shows that user the tag and the name.

With --control a mode restricts the directory instead of the share.
"""

import json
import os

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.guards import add_share, read_as
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import run_and_commit
from harness.smb import SMB_FLAGS

TAG_LENGTH = 8


def check_listed_copy(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir hr public")
    if IS_CONTROL:
        run_and_commit(cluster, ALICE_UID, "chmod 700 hr")
    else:
        add_share(cluster, "hr", "HR", "--offices", "office0,office2")
    run_and_commit(cluster, ALICE_UID, "echo secret > hr/pay.txt")
    run_and_commit(cluster, 0, "echo replacement > hr/pay.txt", office=2)
    conflicts = cluster.list_conflicts()
    require_condition(len(conflicts) == 1 and read_as(cluster, 1, BOB_UID, conflicts[0]["copy_path"]) == "EACCES", f"expected one refused copy: {conflicts}")
    shown = json.loads(cluster.run_in_office(1, "conflicts", "list", "--all", "--json", uid=BOB_UID).stdout)["conflicts"]
    print("Bob's list:", [(conflict["id"], conflict["copy_path"]) for conflict in shown])
    path = f"public/[{conflicts[0]['id'][:TAG_LENGTH]}] {os.path.basename(conflicts[0]['copy_path'])}"
    results = {
        "the mount": read_as(cluster, 1, BOB_UID, path),
        "SMB": capture_status(cluster.connect_user(1, "bob").read_file, path),
        "download": cluster.run_in_office(1, "download", f"/{path}", uid=BOB_UID, check=False).stdout.encode(),
    }
    return [f"Bob reads the restricted contents as {path} through {route}" for route, content in results.items() if content == b"secret\n"]


run_scenario(check_listed_copy, *SMB_FLAGS, "--rtt", "10ms", "--offices", "3")
