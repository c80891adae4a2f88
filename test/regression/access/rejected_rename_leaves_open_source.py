"""After a conflict, the source of a successful rename returns. It must keep the ACL that its program has given it.

In a cut-off office Alice writes the next version of a restricted document to draft.new, and renames it over the document 5 s later.
After the lease has expired the other office saves the document. The link returns, and Carol reads draft.new.
With --control, the other office saves nothing.
"""

import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, CAROL, SMB_FLAGS
from harness.smb2client import ACCESS_ALL

DOCUMENT, SOURCE = "staff/salaries.txt", "staff/draft.new"


def check_names(cluster):
    alice, carol = cluster.connect_user(0, "alice"), cluster.connect_user(1, CAROL)
    alice.make_directory("staff")
    alice.write_file(DOCUMENT, b"secret 1")
    alice.set_dacl(DOCUMENT, [(0, 0, ACCESS_ALL, ALICE_SID)])
    cluster.wait_committed()
    require_condition(capture_status(carol.read_file, DOCUMENT) == "ACCESS_DENIED", "Carol reads the document")
    cluster.cut_link(0)
    alice.write_file(SOURCE, b"")
    alice.set_dacl(SOURCE, [(0, 0, ACCESS_ALL, ALICE_SID)])
    alice.write_file(SOURCE, alice.read_file(DOCUMENT) + b", secret 2")
    time.sleep(5)
    alice.rename_file(SOURCE, DOCUMENT, replace_if_exists=True)
    cluster.wait_for_regrant()
    if not IS_CONTROL:
        cluster.connect_user(1, "alice").write_file(DOCUMENT, b"secret 3")
    cluster.heal_link(0)
    cluster.wait_committed()
    paths = {f"staff/{name}" for name in carol.list_directory("staff")} | {conflict["copy_path"] for conflict in cluster.list_conflicts()}
    contents = {path: capture_status(carol.read_file, path) for path in sorted(paths)}
    print(contents)
    return [f"Carol reads {path!r}: {content!r}" for path, content in contents.items() if isinstance(content, bytes)]


run_scenario(check_names, *SMB_FLAGS, "--lease-term", "20s")
