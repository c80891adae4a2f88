# One failed flush unlocked all of a user's open documents

**Found by.** An independent test of recorded histories.

**How it showed.** An SMB client flushed a file that exceeded a quota, or its office had neither a standby nor a link for 10 s. Another office could at once edit a drawing that the same user still had open.

**Cause.** Samba does not report a failed flush, so the filer ends that connection. A handle counted as lost only if all of Samba had stopped, so the closes of the cleanup counted as the user's.

**Fix.** The filer marks the connection's handles as lost before it ends it. Their documents stay locked as after a restart of Samba.

**Cost.** A document that the user does not reopen stays locked for one term, including the one whose flush has failed.

**Test.** `locks_and_sets/failed_flush_unlocks_other_documents`, `locks_and_sets/flush_over_quota_unlocks_other_documents`, and the scenario `ended_connection_unlocks_document`.
