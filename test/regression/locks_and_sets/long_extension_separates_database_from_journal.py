"""A cut-off office's journal rolls back another office's committed transaction, which is then in no file or copy.

The database's name has 25 to 32 bytes from its last dot (29 to 32 with --wal), so the journal's name gets another stem.
With --control, that suffix has 24 bytes.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.leftoverjournal import check_transactions

NAME = "survey.sqlite_revised_20270110" + ("" if IS_CONTROL else "_091400")

run_scenario(lambda cluster: check_transactions(cluster, NAME), "--lease-term", "10s")
