# A filer served with old settings, or before it had any

**Found by.** Independent tests of the operator's tools and of the guards.

**How it showed.** A standby that had missed a change took over in an outage, and served a directory that excludes its office. One with a new disk exported the whole tree for 2 s.

**Cause.** Each filer polled the hub by itself, and Samba got the shares only at the next tick.

**Fix.** The primary keeps the settings in a record of the pair. A filer adopts that record, if it is newer, and applies the shares before it mounts. A pair without any record first needs the settings from the hub. The record is adopted only at a takeover, because after the restore of a backup the hub's older revision must win.

**Test.** `standby_takes_over_without_settings`, `new_filer_exports_hidden_root`.
