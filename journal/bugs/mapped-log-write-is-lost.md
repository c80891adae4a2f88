# A write through a mapping of a shared log was lost

**Found by.** An independent test of the clients.

**How it showed.** `munmap` and `close` succeeded, and the line was in no file.

**Cause.** A log handle is read-only, and only `Write` opened a write handle for it. The write-back failed, and a log's flush reported nothing.

**Fix.** Write-backs and zeroed ranges are saved in place while one office has written the log, and are refused afterwards, because their offsets may be outdated. A failed write-back fails every later flush of that handle.

**Test.** `mapped_log_write_is_lost`.
