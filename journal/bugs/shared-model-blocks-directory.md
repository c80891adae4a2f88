# Calls waited without a deadline for a participant's commit

**Found by.** An independent review of the design, and a test of the clients.

**How it showed.** A directory's move hung under the kernel's lock, and with it all saves in the project's directory.

**Cause.** The set's commit waits while a participant has a member open for writing, and the stall detector did not know that rule.

**Fix.** The detector asks the participants' table, as the dispatcher does, and refuses after four consecutive probes, 8 s. It counts probes, because a recall is not probed while it waits for a hold. The first attempt asked the dispatcher, whose office is set only during a pass, and crashed the filer; a script passed because of that failover.

**Open.** `open_model_blocks_other_calls` still has a wait without an answer.

**Test.** `shared_model_blocks_directory`.
