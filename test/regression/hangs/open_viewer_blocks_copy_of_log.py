"""An SMB workstation must be able to copy a database and its log while one of its programs has an older version open.

The copy reads and closes the current database, and then reads the current log. With --control the viewer has closed its handle.
"""

from harness.cluster import run_scenario
from harness.viewercopy import check_copy

run_scenario(lambda cluster: check_copy(cluster, ["parts.db", "parts.db-wal"]), "--smb")
