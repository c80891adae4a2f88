"""An office that misses the wait after the restore of a backup changes no head, and gets private conflict copies."""

from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.epochs import check_new_epoch

run_scenario(lambda cluster: check_new_epoch(cluster, is_late=True), *RECOVERY_FLAGS, "--lease-term", "30s")
