"""Bob moves a new file of his into his private directory, and Alice's file that once had its name becomes mode 0600.

Alice has renamed hers to a longer name. Bob has no right to change her file. With --control Bob's file has another name.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, try_call_as

NEW_NAMES = {"minutes": "minutes of January.txt", "scan.pdf": "scan.pdf.signed.pdf"}


def check_files(cluster):
    run_shell("mkdir -m 1777 site", cluster.get_mount(0))
    for name, new_name in NEW_NAMES.items():
        run_shell(f"echo public > {name}", cluster.get_path(0, "site"), ALICE_UID)
        cluster.wait_committed()
        run_shell(f"mv {name} '{new_name}'", cluster.get_path(0, "site"), ALICE_UID)
    time.sleep(15)
    cluster.wait_committed()
    for name in ("other",) if IS_CONTROL else NEW_NAMES:
        run_shell(f"mkdir -p -m 700 bob; echo unrelated > {name}", cluster.get_path(1, "site"), BOB_UID)
        cluster.wait_committed()
        run_shell(f"mv {name} bob", cluster.get_path(1, "site"), BOB_UID)
    cluster.wait_committed()
    time.sleep(0.5)
    results = {name: try_call_as(CAROL_UID, read_file, cluster.get_path(1, f"site/{name}")) for name in NEW_NAMES.values()}
    return [f"Carol's read of {name} gives {result}" for name, result in results.items() if result != b"public\n"]


run_scenario(check_files, "--shards", "4")
