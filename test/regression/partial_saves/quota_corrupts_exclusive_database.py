"""A quota refuses a transaction of a SQLite database with locking_mode = EXCLUSIVE and journal_mode = OFF, which cannot roll back. The program makes a small UPDATE, and closes.

The inconsistent database must not become the current version. With --control the program closes without the UPDATE.
"""

from harness.cluster import run_scenario
from harness.databasequota import check_refused_transaction

run_scenario(lambda cluster: check_refused_transaction(cluster, "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = OFF"))
