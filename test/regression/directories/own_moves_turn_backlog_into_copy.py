"""An office's own renames of two nested directories turn its backlog into a conflict copy. No other office does anything.

After an outage beyond the term, a drawing that has a plot beside it is still uploading. Its user renames `job`, and then the
subdirectory. The filer attributes that to another office, and the old drawing stays the head. With --control she renames the subdirectory first.
"""

import os

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import run_shell

RENAMES = "mv job/draft job/final; mv job 2027-job" if IS_CONTROL else "mv job 2027-job; mv 2027-job/draft 2027-job/final"


def check_save(cluster):
    run_shell("mkdir -p job/draft; echo old > job/draft/plan.dwg; echo plot > job/draft/plan.pdf", cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    write_file(cluster.get_path(0, "job/draft/plan.dwg"), content := os.urandom(8_000_000))
    cluster.wait_for_regrant()
    cluster.heal_link(0)
    run_shell(RENAMES, cluster.get_path(0))
    cluster.wait_committed()
    tree = cluster.read_tree(1, "2027-job/final")
    print({path: len(data) for path, data in tree.items()})
    return ["the uncontested save is not the head"] * (tree["plan.dwg"] != content)


run_scenario(check_save, "--lease-term", "12s", "--link-rate", "8Mbit")
