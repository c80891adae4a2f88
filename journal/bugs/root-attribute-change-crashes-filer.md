# A change of the root directory's attributes crashed the filer

**Found by.** A developer's test of named streams on the share's root.

**How it showed.** The serving filer of ca78e8e panicked when an SMB client wrote `:notes`.

**Cause.** The preparation for withdrawing a failed change read the records of the name's directory. The root has no directory.

**Fix.** It skips those records for the root. A named stream on the root is refused, because no directory could hold its conflict copy.

**Test.** `root_attribute_change_crashes_filer`, `TestRootAcceptsAttributesAndRefusesNamedStreams`.
