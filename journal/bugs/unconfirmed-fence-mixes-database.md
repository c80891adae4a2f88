# After a rebuild, a log joined another office's database

**Found by.** The simulation, in seed 2000204027 (`incomplete-set-copy`), one of 80,000 new seeds.

**How it showed.** A conflict copy had one office's log beside the other office's database. In the directed test the log became the head beside that database.

**Cause.** An office saved a log in an outage, and restarted. Its lease expired and went to another office while the object store was down, and the hub was then lost.
The rebuilt hub still listed the lease and let the office reclaim it. The office had no term that could lapse, so it noted no loss. When the other office's commit arrived, the set therefore got no branch, and forgot the database that the log belongs to.

**Fix.** A lease session with [unconfirmed fences](rebuild-accepts-revoked-fence.md) counts as expired for the sets that are being edited. The hub then checks each of them as a whole.

**Test.** `TestJournalIsCopiedWithItsOwnDatabaseAfterAnUnarchivedExpiry`.
