# An append replaced a GeoPackage

**Found by.** An independent pilot with real programs.

**How it showed.** `ogr2ogr -append` exited with 0 and left only its own features: when it was repeated after a failover, and when another office committed while it waited for the lock.

**Cause.** The write-open got `EIO`, so SQLite could not roll its journal back, or the lock got `ESTALE`. GDAL then deleted the file and created it.

**Fix.** A local connection gets no `EIO` from a database with a journal. After any other error, its process [cannot replace the database](../unread-databases.md) until it has read it. That entry has the costs.

**Test.** `repeated_append_replaces_geopackage`, `refused_append_replaces_geopackage`, `TestNewConnectionRecoversItsDatabaseAfterAFailover`, `TestClientCannotReplaceADatabaseThatItHasFailedToLock`.
