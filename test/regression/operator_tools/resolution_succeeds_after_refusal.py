"""A refused `conflicts resolve --keep copy` removes the nested directories that it has made, and its repetition restores them.

With --control the original has never lost them.
"""

import os

from harness.cluster import run_scenario
from harness.rejected_documents import refuse_resolution


def check_resolution(cluster):
    copy_path, expected, kept = refuse_resolution(cluster, "mkdir -p x.gdb/index/deep x.gdb/index/empty; echo base | tee x.gdb/table x.gdb/index/deep/part")
    copied = cluster.read_tree(1, copy_path)
    cluster.run_in_office(1, "conflicts", "list")
    cluster.run_in_office(1, "conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy")
    cluster.wait_committed()
    resolved, names = cluster.read_tree(1, "project/x.gdb"), os.listdir(cluster.get_path(1, "project"))
    return [
        f"{description}: got {actual}, expected {reference}"
        for description, actual, reference in (("refusal", kept, expected), ("resolution", resolved, copied), ("project", names, ["x.gdb"]))
        if actual != reference
    ]


run_scenario(check_resolution, "--lease-term", "10s")
