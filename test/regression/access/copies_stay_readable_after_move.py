"""A visible conflict copy must not stay readable once its document is in a private directory.

A backup is an ordinary file, and stays readable. With --control that directory is public, and Bob must read both.
"""

from harness.cluster import run_scenario
from harness.movedoriginals import check_copies

MOVES = {
    "moved": "mkdir -m {mode} work; mv pay.txt work",
    "restricted_later": "mkdir work; mv pay.txt work; sleep 2; chmod {mode} work",
    "parent_moved": "mkdir -m {mode} work; mkdir job; mv pay.txt job; sleep 2; mv job work",
}

run_scenario(lambda cluster: check_copies(cluster, MOVES), "--shards", "4")
