"""Work from before the restore of a backup stays in its epoch through a failover."""

from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.epochs import check_new_epoch

run_scenario(lambda cluster: check_new_epoch(cluster, fails_over=True), *RECOVERY_FLAGS, "--lease-term", "30s")
