"""The first lookup of an open directory that another office has moved waits for an unrelated rename, which waits for a failed link.

With --control the directory is not moved.
"""

import os

from harness.cluster import run_scenario
from harness.waitingrename import look_up_moved_directory


def check_lookup(cluster):
    result, duration = look_up_moved_directory(cluster)
    return [f"the lookup returns {result} after {duration:.1f} s"] if duration > 2 or not isinstance(result, os.stat_result) else []


run_scenario(check_lookup)
