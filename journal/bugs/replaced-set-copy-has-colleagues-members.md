# The copy of a slowly replaced set had a colleague's members

**Found by.** An independent, model-run test of [the fix for a replaced set](replaced-set-is-saved-in-single-copies.md).

**How it showed.** Bob replaced the members of a shapefile 1.5 s apart. Alice's copy had her `.dbf` with his `.shp` and `.shx`.

**Cause.** The copy took the versions at the first replacement of an open member, not those that the program had loaded.

**Fix.** While a client has a member open for writing, the filer keeps the former version of each member that another client changes. The client's own open or save of that member drops it.
An earlier attempt lacked that rule, so keeping the copy reverted her later saves.

**Cost.** A client's write fails if others have changed more than 4,096 members and replaced an open one.

**Test.** `replaced_set_copy_has_colleagues_members`, `TestCopyOfAReplacedSetHasTheSavesOfReloadedMembers`, `TestCopyOfASlowlyReplacedTreeHasTheLoadedVersions`.
