"""A cut-off office's journal rolls back another office's committed transaction, which is then in no file or copy.

The database is named like a backup, so it is no member of the file set of its own journal. Its copy has half a transaction.
With --wal, the cut-off office's committed transaction is left in the copy of a log that has no database.
With --control, the database's name ends in ".db".
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.leftoverjournal import check_transactions

run_scenario(lambda cluster: check_transactions(cluster, "survey.db" if IS_CONTROL else "survey.bak"), "--lease-term", "10s")
