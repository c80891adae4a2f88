# `git checkout` in a colleague's working tree makes a visible copy

**Found by.** An independent, model-run test of the mount.

**How it showed.** Bob changed and committed `notes.txt` on a branch. Alice then ran `git checkout main` in the same working tree from another office, and Bob's version became a visible copy. `ogr2ogr -overwrite` does the same. Nothing is lost.

**Cause.** git trusts the size and times in its index, so it deletes and creates the file without reading it. Alice has read only the older version.

**Fix.** Open. For that file the filer sees a `stat`, a deletion and a creation with older contents, by a user who has not seen the colleague's version. An editor that saves an outdated buffer makes the same calls, and must get a visible copy.
Only git's own files show that Bob's version is kept elsewhere, so an exact fix would have to read that program's formats.

**Test.** `git_checkout_in_turn_makes_visible_copy` is expected to fail.
