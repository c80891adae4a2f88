"""The conflict copy of a geodatabase that was removed and exported anew in an outage has a table of the removed one.

With --control the files are removed, and the directory stays.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.reexports import check_reexported_copy

run_scenario(lambda cluster: check_reexported_copy(cluster, "rm -r x.gdb" + "/*" * IS_CONTROL), "--lease-term", "12s")
