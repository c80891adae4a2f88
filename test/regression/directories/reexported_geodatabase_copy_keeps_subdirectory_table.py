"""The conflict copy of a geodatabase that was removed and exported anew in an outage has a table from a subdirectory of the removed one.

With --control the files are removed, and the directories stay.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.reexports import check_reexported_copy

run_scenario(lambda cluster: check_reexported_copy(cluster, f"find x.gdb {'-type f' * IS_CONTROL} -delete", "tiles/"), "--lease-term", "20s")
