# A read that a save in place overtook left no record

**Found by.** The simulation (`hidden-copy`), in seed 930095254 at ca78e8e.

**How it showed.** One program's read waited for a download while another program of that user saved the file in place, and later saved it again. The first then saved its buffer, and the second's version became only a listed copy.

**Cause.** A read was ignored if the contents had changed during it. A client without a record is judged by its user's, which had the latest version.

**Fix.** Such a read of the middle of a file, through a read-only handle, counts as a load of an unknown version. The cost is a visible copy if that client replaces a later version without reading it.

**Test.** `TestReadThatASaveInPlaceOvertakesCountsAsALoad`.
