# A new connection read a transaction whose commit had failed

**Found by.** The audit's load, on a filer without partner and hub.

**How it showed.** A `COMMIT` in WAL mode failed. A connection that started while the first one was closing read that transaction, which then vanished.

**Cause.** The failed frames stay in the log's working copy until its last writer is released. A connection that finds no index rebuilds it from them.

**Fix.** A handle that was opened after those writes cannot read the log once no earlier handle has the index open. The cost is an error for a connection that starts in that interval.
Such a handle bypasses the page cache. A first version waited for the index's release, and the script still failed: its close already ends the locks.

**Test.** `failed_transaction_is_recovered`, `TestNoConnectionRecoversAFailedTransaction`.
