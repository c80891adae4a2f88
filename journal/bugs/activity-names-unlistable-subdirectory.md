# `activity` named a subdirectory of a directory that the user may not list

**Found by.** An independent test of access guards.

**How it showed.** The path of a change showed the name of an open directory inside one that an ACL protects. With that name the user read its files.

**Cause.** Only the path's last directory had to be listable.

**Fix.** `activity` and `locks` require that of each directory below the requested path.

**Test.** `activity_names_subdirectory_of_unlistable_directory`.
