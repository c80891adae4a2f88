"""An office that misses the wait after the restore of a backup gets whole, private copies of its edited sets and trees.

With --control its link returns before that wait.
"""

from harness.checks import IS_CONTROL
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.restored_sets import check_file_sets

run_scenario(lambda cluster: check_file_sets(cluster, is_late=not IS_CONTROL), *RECOVERY_FLAGS, "--lease-term", "12s")
