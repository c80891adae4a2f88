"""Leases that a filer has taken for a document's references are not returned after a failover. A later outage blocks those files.

docs/prefetch.md promises their return after 5 s. The link is cut 25 s after the last open. With --control there is no failover.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import edit_file, open_and_close, write_file
from harness.processes import ALICE_UID, BOB_UID, Program, call_as, try_call_as

PART_PATHS = [f"library{index}/part{index}.sldprt" for index in range(6)]


def load_assembly(cluster, office_index, part_paths):
    program = Program(ALICE_UID)
    for path in ("project/pump.sldasm", *part_paths):
        program.call(edit_file, cluster.get_path(office_index, path), b"")
        time.sleep(0.2)
    program.exit()


def check_unused_leases():
    with start_cluster("--offices", "3") as cluster:
        for path in ("project/pump.sldasm", *PART_PATHS):
            call_as(0, os.mkdir, os.path.dirname(cluster.get_path(2, path)))
            call_as(0, write_file, cluster.get_path(2, path), b"part")
        cluster.wait_committed()
        time.sleep(6)
        load_assembly(cluster, 2, PART_PATHS)
        time.sleep(7)
        cluster.run_command("drain", "--office", "office2")
        load_assembly(cluster, 0, PART_PATHS[:2])
        time.sleep(1.5)
        if not IS_CONTROL:
            cluster.run_command("dev", "start", cluster.fail_over(0))
        time.sleep(25)
        cluster.cut_link(0)
        results = {path: try_call_as(BOB_UID, open_and_close, cluster.get_path(1, path)) for path in PART_PATHS[2:]}
        print("write-opens in office1 of files that office0 has never opened:", results)
        print(cluster.run_command("locks", "/" + PART_PATHS[-1], "--office", "office1").stdout)
        return not {"EACCES", "EROFS"}.isdisjoint(results.values())


run_script(check_unused_leases)
