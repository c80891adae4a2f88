"""A directory that is replaced from an outdated buffer leaves a colleague's commit in no copy after a fault.

Alice's program reads plan.dwg, Bob saves an edit, and her program removes the directory. It makes the new one in three ways:
by a rename whose filer dies before the hub answers, by a rename during an outage, and by a save that only salvage commits.
With --control no fault occurs.
"""

import os
import shutil
import signal

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import contains_text, edit_file, print_tree, read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as
from harness.takeover import start_filers_in_order

FILERS = ("office0-a", "office0-b")


def create_directory(directory):
    os.mkdir(directory)
    write_file(f"{directory}/plan.dwg", b"first alice")


def rename_directory(directory):
    try:
        os.rename(f"{directory}.new", directory)
    except OSError as error:
        print("rename:", error)


def rename_in_outage(cluster, alice, directory):
    cluster.cut_link(0)
    alice.call(create_directory, f"{directory}.new")
    alice.call(rename_directory, directory)
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)


def save_before_salvage(cluster, alice, directory):
    cluster.cut_link(0)
    alice.call(create_directory, directory)
    primary = cluster.kill_primary(0)
    standby, = set(FILERS) - {primary}
    cluster.run_dev("wipe", standby)
    start_filers_in_order(cluster, (standby, primary))


def rename_before_failover(cluster, alice, directory):
    alice.call(create_directory, f"{directory}.new")
    cluster.wait_committed()
    primary = cluster.get_office_status(0)["primary"]
    process_id = cluster.get_node_status(primary)["process_id"]
    cluster.run_dev("link", "office0", "--rtt", "600ms")
    alice.start_call(rename_directory, directory)
    is_moved = wait_until(lambda: os.path.basename(directory) in os.listdir(cluster.get_mount(1)), 30, 0.01)
    os.kill(process_id, signal.SIGKILL)
    require_condition(is_moved, f"office1 does not show {directory}")
    alice.finish_call()
    cluster.run_dev("link", "office0", "--rtt", "10ms")
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)


def is_visible(cluster, name, text):
    """Returns whether a file in the directory name has text. Salvage may have given that directory a conflict suffix."""
    return contains_text({path: content for path, content in cluster.read_tree(1).items() if path.startswith(name)}, text)


def check_replacements(cluster):
    os.umask(0)
    violations = []
    for replace in (rename_in_outage, rename_before_failover, save_before_salvage):
        name, alice = replace.__name__, Program(ALICE_UID)
        os.mkdir(directory := cluster.get_path(0, name))
        write_file(f"{directory}/plan.dwg", b"first")
        cluster.wait_committed()
        alice.call(read_file, f"{directory}/plan.dwg")
        call_as(BOB_UID, edit_file, cluster.get_path(1, f"{name}/plan.dwg"), b" bob")
        cluster.wait_committed()
        alice.call(shutil.rmtree, directory)
        cluster.wait_committed()
        if IS_CONTROL:
            alice.call(create_directory, directory)
        else:
            replace(cluster, alice, directory)
        cluster.wait_committed()
        require_condition(wait_until(lambda: is_visible(cluster, name, b"alice"), 30), f"{name}: Alice's save is not committed")
        if not wait_until(lambda: is_visible(cluster, name, b"bob"), 10):
            print_tree("listed copies", cluster.read_hidden_copies(1))
            violations.append(f"{name}: Bob's edit is in no visible copy")
    return violations


run_scenario(check_replacements, *DISK_FAULT_FLAGS)
