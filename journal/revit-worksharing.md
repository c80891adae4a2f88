# Revit worksharing across offices

In file-based worksharing, every user keeps the model's `.slog` open for writing, and takes short exclusive opens and byte-range locks on the
central file and on small files beside it. One office at a time may write a file, so the first office to open the log has the model. The
others get a sharing violation on the log, before they have changed anything. `test/smb` replays the opens and writes, without the locks, with two users
in one office and one in another. The sequence comes from the vendor's documentation; Revit itself was not run.

Two shortcuts were rejected. A private log for each office would let the second office in, and then two offices would each believe that they
own an element between two lease moves. Merging appends would work for the log and for nothing else in the set, and a conflict copy of one member of the set is
useless.

## How forwarding could lift the limit

Not built. An office that is refused a name in a model's directory would open it *at the holder*, through the hub, and send reads, writes and
flushes there. There is still one lease, one fence and one log, so the promises hold as they stand.

- The lease must cover the model and its `_backup` directory as a unit, or its files end up at different holders.
- Share modes and byte-range locks live in each office's Samba and never reach the mount. Byte-range locks can be had with `posix locking = yes`. Share modes need
  a Samba module. The simpler way is to forward at the SMB level: a DFS referral for the model's directory to the holder's virtual IP, if offices can route to
  each other. The model stores its own UNC path, which a referral preserves.
- Every operation costs both offices' round trips, 60 to 500 ms. A synchronization of some hundreds of dependent requests would take tens of seconds, as it
  does with a central server. The lease should move to the office with most users when the model is idle.
- Forwarded handles must fail when the link drops. They cannot continue on a branch; Revit's local copy is what keeps that user's work.
