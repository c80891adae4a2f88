"""Alice saves roads.shp, and her SMB client disconnects while writing roads.dbf. Bob, who may only read the set, asks for its restore.

The restore is denied, so the other office must keep the previous set while it waits for her repetition. With --control Bob asks for nothing.
"""

import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.failedsets import MEMBERS
from harness.files import mark_time
from harness.processes import BOB_UID, format_result, run_shell


def check_restore(cluster):
    alice = cluster.connect_user(0, "alice")
    for name in (*MEMBERS, "roads.shx"):
        alice.write_file(name, b"old")
    run_shell("chmod 644 roads.*", cluster.get_path(0))
    cluster.wait_committed()
    restore_time = mark_time().isoformat()
    alice.write_file("roads.shp", b"new")
    alice.write_file("roads.shx", b"new")
    alice.open_file("roads.dbf").write(b"new")
    alice.connection.disconnect()
    time.sleep(3)
    if not IS_CONTROL:
        result = cluster.run_in_office(0, "restore", "/roads.shp", "--at", restore_time, check=False, uid=BOB_UID)
        print(format_result(result))
        require_condition(result.returncode != 0, "expected the restore to be denied")
    time.sleep(15)
    tree = cluster.read_tree(1)
    return [f"office1 has {tree}"] * any(tree[name] != b"old" for name in MEMBERS)


run_scenario(check_restore, "--smb")
