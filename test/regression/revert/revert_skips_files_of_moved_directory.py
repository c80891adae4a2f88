"""Bob encrypts the files of /bridge, and renames that directory. `revert /bridge` renames it back and succeeds, but restores no file.

With --control Bob does not rename the directory.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID
from harness.reverts import mark_start_time, revert_changes, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir -p bridge/models; echo drawing | tee bridge/plan.dwg bridge/models/deck.dwg bridge/notes.txt")
    expected, start_time = cluster.read_tree(1), mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "echo encrypted | tee bridge/plan.dwg bridge/models/deck.dwg; rm bridge/notes.txt")
    if not IS_CONTROL:
        run_and_commit(cluster, BOB_UID, "mv bridge bridge.locked")
    result, tree = revert_changes(cluster, "/bridge", start_time), cluster.read_tree(1)
    return [f"revert exits with {result.returncode}, and {name} is {tree.get(name)!r}, expected {content!r}"
            for name, content in expected.items() if tree.get(name) != content and name not in result.stdout]


run_scenario(check_revert)
