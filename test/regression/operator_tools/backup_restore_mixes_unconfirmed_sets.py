"""The restore of a backup mixes no edited file set whose last commit is not confirmed as archived.

With --control it is confirmed.
"""

from harness.checks import IS_CONTROL
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.restored_sets import check_file_sets

run_scenario(lambda cluster: check_file_sets(cluster, is_late=False, is_confirmed=IS_CONTROL), *RECOVERY_FLAGS, "--lease-term", "12s")
