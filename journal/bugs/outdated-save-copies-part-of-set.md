# An outdated save left only part of a colleague's file set as a visible copy

**Found by.** An independent, model-run test of the core.

**How it showed.** Alice loaded a shapefile without its index, Bob saved all members, and Alice saved them too. His index was only listed, so the visible copy did not open.
Keeping one of the visible copies left a set with members of both. The release does the same.

**Cause.** The hub copied each replaced version by itself.

**Fix.** The first visible copy of a member is a copy of the whole set, which is resolved as one. That holds for shapefiles, MapInfo tables, document directories, and any set of which one commit replaces several members without proof.
Each member has its last version without the outdated user's later changes, because her save can take several commits.

The first fix copied every file with the stem, so keeping the copy reverted a colleague's later edit of `roads.xlsx`. It also took members of the outdated save itself if one user had made both saves.
An independent test found both. Now the copy has only the format's suffixes and the members that the commit replaces, and its resolution removes no other file.

**Cost.** Such a copy also has the format's unchanged members.

**Limit.** Files of another format get single copies if each commit replaces one of them. [Document directories with subdirectories](outdated-save-splits-geodatabase.md) needed a fix of their own.

**Test.** `internal/hub/state/testdata/sets/outdated_save`, `resolution_mixes_overwritten_set`, `resolution_reverts_unrelated_file`, `set_copy_mixes_saves_of_one_user`, `outdatedset_test.go`, `outdatedsetuser_test.go`.
