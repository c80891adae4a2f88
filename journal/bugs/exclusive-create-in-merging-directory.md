# `O_EXCL` succeeded in two connected offices after an outage

**Found by.** The fault test (`P2`), seed 3108 at f912a2f1.

**How it showed.** Two offices made one directory, one of them just before it had reconnected. Four seconds later both were connected, and both created one file there exclusively. One file became a conflict copy.

**Cause.** A name in a directory whose `mkdir` was still unsent needed no lease, because no other office could know that directory. That is false for a directory that was made without a lease: another office's gets the same ID.
The `mkdir` can wait behind the whole backlog.

**Fix.** While connected, an exclusive creation or a `mkdir` there asks for the name's lease, unless the office has the lease of an unsent directory above it. That costs a round trip for each such call until the directory is sent.
A creation without `O_EXCL`, or a rename, can still collide there, and then makes a conflict copy.

**Test.** `TestExclusiveCreateAfterAnOutageFindsTheFileOfAMergingDirectory`.
