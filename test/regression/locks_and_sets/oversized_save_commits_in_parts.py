"""A save changes 1,100 files of a geodatabase. The link is cut once another office sees one, and it must then have all.

With --control the save changes 200 files.
"""

from harness.cluster import run_scenario
from harness.largesets import check_atomic_save

run_scenario(lambda cluster: check_atomic_save(cluster, 1100))
