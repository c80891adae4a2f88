"""The restore of a backup mixes no edited file set whose commit is in flight.

With --control the office misses the wait.
"""

from harness.checks import IS_CONTROL
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.restored_sets import check_file_sets

run_scenario(lambda cluster: check_file_sets(cluster, is_late=IS_CONTROL), *RECOVERY_FLAGS, "--lease-term", "12s")
