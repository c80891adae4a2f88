"""A user is blocked in the middle of three saves, and then closes or fsyncs the files without another write.

Each call must fail, and each file must keep its previous version. With --control nobody is blocked, and the saves take effect.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_errno
from harness.cluster import Cluster, run_scenario
from harness.processes import BOB_UID, Program, run_shell


def check_block(cluster: Cluster) -> list[str]:
    run_shell("echo complete | tee closed synced emptied", cluster.get_path(0), BOB_UID)
    cluster.wait_committed()
    editor = Program(BOB_UID)
    closed, synced = (editor.call(os.open, cluster.get_path(0, name), os.O_WRONLY) for name in ("closed", "synced"))
    emptied = editor.call(os.open, cluster.get_path(0, "emptied"), os.O_WRONLY | os.O_TRUNC)
    for descriptor in (closed, synced):
        editor.call(os.write, descriptor, b"half")
    if not IS_CONTROL:
        cluster.run_in_office(0, "user", "block", BOB_UID)
        time.sleep(5)
    results = [capture_errno(editor.call, *call) for call in ((os.close, closed), (os.fsync, synced), (os.close, emptied))]
    editor.exit()
    cluster.wait_committed()
    tree = cluster.read_tree(1)
    print(results, tree)
    expected = {"closed": b"halflete\n", "synced": b"halflete\n", "emptied": b""}
    if not IS_CONTROL:
        expected = dict.fromkeys(expected, b"complete\n")
    violations = [f"{name} has {tree[name]!r}, expected {content!r}" for name, content in expected.items() if tree[name] != content]
    violations += ["a written file has no version with its bytes"] * (list(tree.values()).count(b"halflete\n") != 2)
    return violations + [f"the calls gave {results}"] * (results != [None if IS_CONTROL else "EACCES"] * 3)


run_scenario(check_block)
