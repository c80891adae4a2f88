"""Alice resolves her conflict copy over SMB, on a new connection. Her editor loads the file, closes it, and saves it with her line appended.

Her save has both edits, but Bob's version becomes a new visible conflict copy. With --control Bob merges in his office, which had no outage.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import edit_file
from harness.processes import call_as, run_shell


def list_copies(cluster):
    cluster.wait_committed()
    return [name for name in cluster.read_tree(1) if "(conflict" in name]


def check_merge(cluster):
    alice = cluster.connect_user(0, "alice")
    run_shell("umask 0; printf 'base ' > notes.txt", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    alice.write_file("notes.txt", alice.read_file("notes.txt") + b"alice ")
    alice.log_off()
    cluster.wait_for_regrant()
    call_as(0, edit_file, cluster.get_path(1, "notes.txt"), b"bob ")
    cluster.heal_link(0)
    require_condition(len(copy_names := list_copies(cluster)) == 1, f"expected one conflict copy, found {copy_names}")
    editor = cluster.connect_user(1, "bob") if IS_CONTROL else cluster.connect_user(0, "alice")
    editor.write_file("notes.txt", editor.read_file("notes.txt") + b"alice ")
    new_names = [name for name in list_copies(cluster) if name not in copy_names]
    require_condition((content := cluster.read_tree(1)["notes.txt"]) == b"base bob alice ", f"the merged file has {content}")
    return [f"the merge has made {name!r}" for name in new_names]


run_scenario(check_merge, "--smb", "--lease-term", "20s")
