"""An open directory that another office has moved gives ESTALE while an unrelated rename waits for the lookup of its destination.

With --control the directory is not moved.
"""

import os

from harness.cluster import run_scenario
from harness.waitingrename import look_up_moved_directory


def check_lookup(cluster):
    result, _ = look_up_moved_directory(cluster)
    return [] if isinstance(result, os.stat_result) else [f"the lookup returns {result}"]


run_scenario(check_lookup)
