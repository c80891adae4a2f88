# In a further share, a deletion removed another file's named streams

**Found by.** An independent test of the clients.

**How it showed.** With Samba 4.22, deleting `site/plan.dwg` removed the streams of `plan.dwg` in the share's top directory, without an error or a copy.

**Cause.** That Samba resolves the name in the share's directory. The filer redirected such a removal only if it addressed a file in the root of the whole tree.

**Fix.** It redirects one that addresses that name in any directory above the file. A client's own removal is unaffected, because it reads the stream of the same file first.

**Test.** `deletion_in_share_removes_other_stream`.
