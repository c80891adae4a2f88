"""A visible conflict copy must not stay readable when its directory is opened after its document has moved to a private one.

A backup is an ordinary file, and stays readable. With --control that directory is public, and Bob must read both.
"""

from harness.cluster import run_scenario
from harness.movedoriginals import check_copies

MOVES = {
    "opened": "chmod 700 .; mkdir -m {mode} ../vault; mv pay.txt ../vault; sleep 2; chmod 755 .",
    "opened_parent": "chmod 700 .; mkdir -m {mode} work; mv pay.txt work; sleep 2; chmod 755 .",
    "both_renamed": "sleep 2; mv pay.txt pay2.txt; mv pay.txt.bak pay2.txt.bak; sleep 2; mkdir -m {mode} work; mv pay2.txt work",
}

run_scenario(lambda cluster: check_copies(cluster, MOVES), "--shards", "4")
