"""A write handle on a replaced file keeps a later rename, and all saves under the new name, from committing.

No fault is injected. In office0, Alice's program keeps plan.txt open. Bob saves plan.txt by rename, renames it to
final.txt, and saves final.txt again. Nobody has final.txt open. Another office must be able to get final.txt, or be
refused at once. --control closes Alice's handle before the rename.

With --failover nobody replaces plan.txt. The primary is killed while Alice has it open, and Alice herself renames it.
"""

import os
import sys
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import edit_file, print_tree, write_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, Program, call_as

OPEN_TIMEOUT_SECONDS = 45


def save_by_rename(path, suffix):
    content = edit_file(path, b"")
    write_file(path + ".new", content + suffix)
    os.rename(path + ".new", path)


def open_or_create_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
    try:
        return os.read(descriptor, 4096)
    finally:
        os.close(descriptor)


def check_scenario():
    with start_cluster("--shards", "16", "--offices", "2") as cluster:
        call_as(ALICE_UID, os.mkdir, cluster.get_path(0, "job"))
        plan_path, final_path = cluster.get_path(0, "job/plan.txt"), cluster.get_path(0, "job/final.txt")
        call_as(ALICE_UID, write_file, plan_path, b"base")
        cluster.wait_committed()

        alice = Program(ALICE_UID)
        descriptor = alice.call(os.open, plan_path, os.O_RDWR)
        uses_failover = "--failover" in sys.argv[1:]
        renamer_uid = ALICE_UID if uses_failover else BOB_UID
        if not uses_failover:
            call_as(BOB_UID, save_by_rename, plan_path, b" save1")
        if IS_CONTROL:
            alice.call(os.close, descriptor)
        time.sleep(5)
        if uses_failover:
            primary = cluster.query_json("dev", "status")["offices"][0]["primary"]
            cluster.run_command("dev", "kill", primary)
            alice.exit()
            cluster.run_command("dev", "start", primary)
            time.sleep(5)
        call_as(renamer_uid, os.rename, plan_path, final_path)
        time.sleep(5)
        call_as(renamer_uid, edit_file, final_path, b" save2")
        time.sleep(5)

        carol = Program(CAROL_UID)
        start_time = time.monotonic()
        carol.start_call(open_or_create_file, cluster.get_path(1, "job/final.txt"))
        is_blocked = False
        try:
            outcome = carol.finish_call(OPEN_TIMEOUT_SECONDS)
        except TimeoutError:
            outcome, is_blocked = "still blocked", True
        except OSError as error:
            outcome = error.strerror
        print(f"office1's write-open of final.txt after {time.monotonic() - start_time:.1f} s: {outcome!r}")
        commit_result = cluster.run_command("dev", "wait-committed", "--timeout", "5s", check=False)
        print("wait-committed:", commit_result.stderr.strip() or "done")
        print_tree("office0", cluster.read_tree(0, "job"))
        print_tree("office1", cluster.read_tree(1, "job"))
        if is_blocked and not uses_failover:
            alice.call(os.close, descriptor)
            start_time = time.monotonic()
            outcome = carol.finish_call()
            print(f"the write-open returned {time.monotonic() - start_time:.1f} s after Alice's close: {outcome!r}")
        return is_blocked


if __name__ == "__main__":
    run_script(check_scenario)
