# A takeover turned new directories into conflict copies

**Found by.** An independent test of the core.

**How it showed.** A filer with an empty disk took over just after an outage. The outage's new directories became copies with the cause `name-collision`, although no other office had acted.

**Cause.** That filer salvages the part of the log that the hub has, under no lease session. The hub counted the leases of the log's own lease session as a collision.

**Fix.** The registry's entry always names the lease session of its records. The salvage first replays each new directory and each new independent file on behalf of that lease session.

Replaying the whole part was rejected: it can lack a save that a later deletion relies on.

**Cost.** A transaction instead of a commit for each such record. Saves of existing files, members of file sets and renames in that part still become copies while the old leases last.

**Test.** `directories/takeover_turns_new_directories_into_copies`.
