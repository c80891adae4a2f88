"""`conflicts resolve --keep original` removes only the copy, and renaming a copy resolves it (docs/cli.md, Resolve a conflict).

Bob moves a subdirectory out of the copy of a geodatabase into the project, and edits its file there. Discarding the rest of
the copy must keep that file. With --control he moves the file instead of its directory.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import ALICE_UID, BOB_UID, format_result, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir -p x.gdb/notes; echo base | tee x.gdb/table x.gdb/notes/survey.txt")
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell("echo alice | tee -a table notes/survey.txt", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/table")
    copy_path = find_copy(cluster)
    run_and_commit(cluster, 1, BOB_UID, f"mkdir notes; mv '../{copy_path}/notes/survey.txt' notes" if IS_CONTROL else f"mv '../{copy_path}/notes' notes")
    run_and_commit(cluster, 1, BOB_UID, "echo later work >> notes/survey.txt")
    print(format_result(cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "original", check=False)))
    cluster.wait_committed()
    print_tree("office0", tree := cluster.read_tree(0, "project"))
    return [] if tree.get("notes/survey.txt") == b"base\nalice\nlater work\n" else ["the resolution has deleted project/notes/survey.txt"]


run_scenario(check_resolution, "--lease-term", "8s")
