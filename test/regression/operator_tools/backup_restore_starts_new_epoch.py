"""After the restore of a backup, earlier work changes no head, and is a private conflict copy."""

from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.epochs import check_new_epoch

run_scenario(check_new_epoch, *RECOVERY_FLAGS, "--lease-term", "30s")
