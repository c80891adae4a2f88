"""A save pauses for 5 s between two closed members of a shapefile, and the link is then cut. Another office must get none of
that save until the link returns, and then all of it.

With --control the save does not pause, and that office must have both members.
"""

from harness.cluster import run_scenario
from harness.pausedsave import check_paused_save

run_scenario(lambda cluster: check_paused_save(cluster, pause_seconds=5))
