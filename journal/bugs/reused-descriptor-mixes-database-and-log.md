# A connection with a reused descriptor combined its database with a later log

**Found by.** A review of the [fix for a process with two connections](older-connection-mixes-database-and-log.md).

**How it showed.** A process opened two connections after another office's checkpoint. The first returned rows of two versions.

**Cause.** It had [reused a descriptor](reconnection-keeps-failing-beside-open-connection.md) of the older version, and its log was attributed to the second connection's handle.

**Fix.** A handle whose log is closed remains a candidate for the next log, and a superseded one makes that log's reads fail.

Counting it only after another read-only open was not kept: by the code, it leaves the reuse unprotected beside a read-write connection.

**Cost.** While a process retains such a descriptor, its new read-write connections fail like its read-only ones, although they reuse none. They returned correct rows before.

**Test.** `locks_and_sets/reused_descriptor_mixes_database_and_log`.
