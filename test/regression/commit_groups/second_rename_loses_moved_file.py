"""A file that is moved to another shard, replaced under its old name, and renamed again, ends up under no name.

office0 is cut off for a few seconds, well within the lease term. Alice loads work/plan.dwg, moves it to
superseded/plan.dwg, saves a new work/plan.dwg, and renames the old one to superseded/plan-revA.dwg. Bob creates
superseded/plan.dwg in office1 meanwhile. Nobody deletes anything, so revision A must be visible afterwards.

--control moves the file to superseded/plan.dwg only.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import contains_text, edit_file, print_tree, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as

OLD_CONTENT = b"revision A"


def check_scenario():
    # With 16 shards, the IDs of these two directories select different ones.
    with start_cluster("--offices", "2", "--shards", "16") as cluster:
        for name in ("work", "superseded"):
            call_as(BOB_UID, os.mkdir, cluster.get_path(1, name))
        call_as(BOB_UID, write_file, cluster.get_path(1, "work/plan.dwg"), OLD_CONTENT[:-1])
        cluster.wait_committed()
        cluster.read_tree(0)
        plan_path, moved_path = cluster.get_path(0, "work/plan.dwg"), cluster.get_path(0, "superseded/plan.dwg")
        editor = Program(ALICE_UID)
        editor.call(edit_file, plan_path, OLD_CONTENT[-1:])  # only an edit keeps the lease
        cluster.wait_committed()
        time.sleep(4)  # office1 returns the leases on its new directories
        cluster.cut_link(0)

        call_as(ALICE_UID, os.rename, plan_path, moved_path)
        time.sleep(2)
        editor.call(write_file, plan_path, b"revision B")
        time.sleep(2)
        if not IS_CONTROL:
            call_as(ALICE_UID, os.rename, moved_path, cluster.get_path(0, "superseded/plan-revA.dwg"))
        print_tree("office0 during the outage", cluster.read_tree(0))

        call_as(BOB_UID, write_file, cluster.get_path(1, "superseded/plan.dwg"), b"Bob's file")
        cluster.heal_link(0)
        time.sleep(3)
        cluster.wait_committed()

        trees = [cluster.read_tree(office_index) for office_index in range(2)]
        print_tree("office0 afterwards", trees[0])
        print_tree("office1 afterwards", trees[1])
        print_tree("listed and applied copies", cluster.read_hidden_copies(1))
        print("conflicts list:", cluster.run_command("conflicts", "list").stdout.strip())
        return not all(contains_text(tree, OLD_CONTENT) for tree in trees)


if __name__ == "__main__":
    run_script(check_scenario)
