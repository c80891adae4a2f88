# A SQLite checkpoint made a needless visible copy

**Found by.** A model-run load test of SQLite in two offices.

**How it showed.** Offices that used a database in WAL mode in turn got 4 to 8 visible copies a minute, without a fault.

**Cause.** The process that closes last copies the log into the database. It overwrote most pages without having read them, and knew the version of its previous checkpoint. That is the evidence of an outdated save.

**Fix.** The filer records which contents of the database a log continues: those at an open that finds the log empty. A save is a checkpoint if its client has read some of those contents,
and each write follows a read of as many bytes from that log. It is judged like a save that has read each page: the copy is listed, unless the comparison of the contents shows an undone edit.
A log that is older than the database, an older open version and a lost lease still make a visible copy.

**Cost.** The listed copies remain. [An inherited log](inherited-log-makes-visible-copy.md) and [alternating checkpoints](alternating-checkpoints-make-visible-copies.md) need further rules.

**Test.** `overwrites/checkpoint_makes_visible_copy`, which includes repeated restores and an older log.
